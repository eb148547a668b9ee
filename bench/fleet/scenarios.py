"""The phases and faults of a run. Scenarios can follow one another on the same cluster."""

import argparse
import re
from dataclasses import dataclass, field
from typing import Iterable, NamedTuple

from fleet.figures import Phase
from fleet.processes import Step, parse_step
from harness.errors import BenchmarkError

# The duration of every phase is a multiple of this.
RATE_STEP_SECONDS = 5


class PhasePlan(NamedTuple):
    """Steps have the syntax of `fleet run`, and count from the start of the phase."""

    name: str
    duration_s: int
    steps: str = ""
    # These signals stand for faults of whole machines.
    machine_steps: str = ""
    rate_factor: float = 1


def format_pauses(server_indexes: Iterable[int]) -> str:
    return " ".join(f"{1 + 3 * turn}:pause:storage-{index} {4 + 3 * turn}:resume:storage-{index}"
                    for turn, index in enumerate(server_indexes))


# `remove` starts the repair, in place of the default wait of 2 minutes.
SCENARIOS = {
    "steady": [PhasePlan("steady", 15)],
    "server-loss": [PhasePlan("a server is destroyed", 10, machine_steps="2:destroy:storage-0"),
                    PhasePlan("its repair", 15, "0:remove:storage-0")],
    # Only three copies survive it, if the servers are in different racks.
    "double-loss": [
        PhasePlan("two servers are destroyed", 10, machine_steps="2:destroy:storage-1,storage-2"),
        PhasePlan("their repair", 15, "0:remove:storage-1,storage-2")],
    "growth": [PhasePlan("servers join", 30, "1:start:joining")],
    "pauses": [PhasePlan("three pauses of 3 s", 15, format_pauses([3, 4, 5]))],
    "leader-loss": [PhasePlan("the leader is killed", 10, "2:kill:leader 6:start:metadata")],
    "rack-loss": [PhasePlan("a rack is lost", 20, machine_steps="2:pause:rack-0 12:kill:rack-0"),
                  PhasePlan("the rack returns", 30, machine_steps="2:start:rack-0")],
    "power-loss": [
        PhasePlan("all servers lose power for 10 s", 40, machine_steps=(
            "2:kill:metadata,storage,joining 12:start:metadata,storage,joining")),
        PhasePlan("after the power loss", 15)],
    "load-steps": [PhasePlan(f"{factor:.0%} of the rate", 5, rate_factor=factor)
                   for factor in (0.5, 1, 1.25, 1.5, 1.75, 2, 2.5)],
    "repairs": [PhasePlan(f"repair {index + 1}", 30, f"2:remove:storage-{index}",
                          f"0:destroy:storage-{index}") for index in range(3)],
}
SCENARIO_SYNTAX = f"NAME or NAME@RATE_FACTOR, where NAME is {', '.join(SCENARIOS)}"


@dataclass
class Schedule:
    """Times count from the start of the measurement."""

    phases: list[Phase] = field(default_factory=list)
    steps: list[Step] = field(default_factory=list)
    machine_steps: list[Step] = field(default_factory=list)
    # They divide the duration equally.
    rate_factors: list[float] = field(default_factory=list)
    duration_s: float = 0


def get_plans(scenario: str) -> list[PhasePlan]:
    """`scenario` is NAME, or NAME@FACTOR to multiply its rate."""
    name, _, factor = scenario.partition("@")
    if name not in SCENARIOS or not re.fullmatch(r"(\d+(\.\d+)?)?", factor):
        raise BenchmarkError(f"expected {SCENARIO_SYNTAX}, found {scenario!r}")
    if not factor:
        return SCENARIOS[name]
    return [plan._replace(name=f"{plan.name}, at {float(factor):.0%}",
                          rate_factor=plan.rate_factor * float(factor)) for plan in SCENARIOS[name]]


def build_schedule(scenario_names: Iterable[str], time_scale: float = 1) -> Schedule:
    schedule = Schedule()

    def parse_steps(text: str) -> list[Step]:
        return [step._replace(offset_s=schedule.duration_s + time_scale * step.offset_s)
                for step in map(parse_step, text.split())]

    for plan in (plan for name in scenario_names for plan in get_plans(name)):
        end_s = round(schedule.duration_s + time_scale * plan.duration_s, 3)
        schedule.phases.append(Phase(plan.name, schedule.duration_s, end_s))
        schedule.steps += parse_steps(plan.steps)
        schedule.machine_steps += parse_steps(plan.machine_steps)
        schedule.rate_factors += [plan.rate_factor] * (plan.duration_s // RATE_STEP_SECONDS)
        schedule.duration_s = end_s
    return schedule


def print_schedule(options: argparse.Namespace) -> None:
    """Prints the phases and steps, in seconds after --start-at plus --setup-seconds."""
    schedule = build_schedule(options.scenarios)
    lines = [(phase.start_s, phase.name) for phase in schedule.phases]
    for steps, suffix in [(schedule.steps, ""), (schedule.machine_steps, " (machine fault)")]:
        lines += [(step.offset_s, f"  {step.action} {','.join(sorted(step.selectors))}{suffix}")
                  for step in steps]
    for offset_s, text in sorted([*lines, (schedule.duration_s, "end")], key=lambda line: line[0]):
        print(f"{offset_s:4.0f} {text}")
