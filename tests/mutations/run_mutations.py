#!/usr/bin/python3
"""Plants each bug of mutations.toml in a copy of the source tree, and shows what catches it."""

import argparse
import os
import re
import shutil
import subprocess
import sys
import tempfile
import tomllib
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

SOURCE_DIRECTORY = Path(__file__).resolve().parents[2]
SEED_BATCH_SIZE = 20
# A timeout counts as a failure, so each shard must normally take a small part of it.
SHARD_COUNT = 48
TEST_TIMEOUT_SECONDS = 300

# The keys are path, search, replace and optionally unit_test.
Edit = dict[str, str]


def load_mutations() -> dict[str, list[Edit]]:
    return tomllib.loads(Path(__file__).with_name("mutations.toml").read_text())


def apply_edits(tree: Path, edits: list[Edit]) -> dict[Path, str]:
    """Returns the mutated text of each edited file, and writes nothing."""
    texts: dict[Path, str] = {}
    for edit in edits:
        path = tree / edit["path"]
        text = texts.get(path) or path.read_text()
        match_count = text.count(edit["search"])
        if match_count != 1:
            raise ValueError(f"{edit['search']!r} occurs {match_count} times in {edit['path']}; "
                             "update tests/mutations/mutations.toml")
        texts[path] = text.replace(edit["search"], edit["replace"])
    return texts


class ScratchTree:
    """A copy of the source tree, with its build directory."""

    def __init__(self, path: Path, job_count: int) -> None:
        self.path = path
        self.build_directory = path / "build"
        self.job_count = job_count
        shutil.copytree(SOURCE_DIRECTORY, path, dirs_exist_ok=True,
                        ignore=shutil.ignore_patterns(".*", "build", "build-*"))
        options = ["-DCMAKE_CXX_COMPILER_LAUNCHER=ccache"] if shutil.which("ccache") else []
        options += ["-DCMAKE_EXE_LINKER_FLAGS=-fuse-ld=mold"] if shutil.which("mold") else []
        subprocess.run(["cmake", "-S", path, "-B", self.build_directory, "-G", "Ninja", *options],
                       check=True, stdout=subprocess.DEVNULL)

    def find_failing_test(self, executable: str) -> str | None:
        """Returns a test of a GoogleTest executable that fails, crashes or hangs."""
        with ThreadPoolExecutor(self.job_count) as pool:
            failures = pool.map(partial(self.run_shard, executable), range(SHARD_COUNT))
            name = next(filter(None, failures), None)
            pool.shutdown(cancel_futures=True)
        return name

    def run_shard(self, executable: str, shard_index: int) -> str | None:
        environment = os.environ | {"GTEST_TOTAL_SHARDS": str(SHARD_COUNT),
                                    "GTEST_SHARD_INDEX": str(shard_index)}
        try:
            result = subprocess.run([self.build_directory / executable, "--gtest_fail_fast"],
                                    capture_output=True, timeout=TEST_TIMEOUT_SECONDS,
                                    env=environment)
            if result.returncode == 0:
                return None
            output = result.stdout
        except subprocess.TimeoutExpired as timeout:
            output = timeout.stdout or b""
        names: list[bytes] = (re.findall(rb"\[  FAILED  \] (\w\S+)", output)
                              or re.findall(rb"\[ RUN      \] (\S+)", output)[-1:])
        return names[0].decode()

    def find_failing_seed(self, seed_count: int) -> str | None:
        """Returns the lowest failing seed, with the start of its failure message."""
        for first_seed in range(1, seed_count + 1, SEED_BATCH_SIZE):
            seeds = f"{first_seed}-{min(first_seed + SEED_BATCH_SIZE - 1, seed_count)}"
            result = subprocess.run([self.build_directory / "petal_simulator", "--seeds", seeds,
                                     "--jobs", str(self.job_count)], capture_output=True, text=True)
            if result.returncode != 0:
                failures = re.findall(r"^seed (\d+) FAILED: (.{0,60})", result.stdout, re.MULTILINE)
                seed, message = min((int(seed), message) for seed, message in failures)
                return f"{seed}: {message}"
        return None

    def run_checks(self, edits: list[Edit], seed_count: int) -> tuple[str | None, str | None]:
        """Returns the first failing seed and the first failing test with `edits` applied."""
        mutated_texts = apply_edits(self.path, edits)
        original_texts = {path: path.read_text() for path in mutated_texts}
        tests = [edit["unit_test"] for edit in edits if "unit_test" in edit] + ["scenario_test"]
        try:
            for path, text in mutated_texts.items():
                path.write_text(text)
            build = subprocess.run(["ninja", "-C", self.build_directory, f"-j{self.job_count}",
                                    "petal_simulator", *tests], capture_output=True, text=True)
            if build.returncode != 0:
                sys.exit(f"the build failed:\n{build.stdout}{build.stderr}")
            failing_test = next(filter(None, map(self.find_failing_test, tests)), None)
            return self.find_failing_seed(seed_count), failing_test
        finally:
            for path, text in original_texts.items():
                path.write_text(text)


def main() -> int:
    mutations = load_mutations()
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("names", nargs="*", help="the mutations to run; by default all")
    parser.add_argument("--seed-count", type=int, default=100, help="run seeds 1 to this number")
    parser.add_argument("--jobs", type=int, default=os.cpu_count())
    arguments = parser.parse_args()
    if unknown_names := set(arguments.names) - set(mutations):
        parser.error(f"unknown mutations {sorted(unknown_names)}; see mutations.toml")

    survivors = []
    with tempfile.TemporaryDirectory(prefix="petal-mutations-") as directory:
        tree = ScratchTree(Path(directory), arguments.jobs)
        if any(failures := tree.run_checks([], arguments.seed_count)):
            sys.exit(f"the checks fail without a mutation: {failures}")
        print("| mutation | first failing seed | first failing test |\n|---|---|---|")
        for name in arguments.names or mutations:
            seed, test = tree.run_checks(mutations[name], arguments.seed_count)
            print(f"| {name} | {seed or 'none'} | {test or 'none'} |", flush=True)
            if not seed and not test:
                survivors.append(name)
    print(f"not caught: {', '.join(survivors) or 'none'}")
    return 1 if survivors else 0


if __name__ == "__main__":
    sys.exit(main())
