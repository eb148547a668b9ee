#!/usr/bin/python3
"""Records a cluster on other machines, whose faults something else injects.

The gateways' NBD URIs must work on this machine. SIGTERM ends the load and reads every disk back;
then SIGUSR1 reads them back again, and a second SIGTERM exits. Append each fault to events.jsonl
before running check_record.py.
"""

import argparse
import itertools
import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from device_filler import fill_devices
from map_sampler import MapSampler
from recorder import Recorder

FULL_SECONDS = 15


def cycle_moves(recorder: Recorder, stop: threading.Event, interval_seconds: float) -> None:
    """Moves the disks between gateways: twice with --force, then once with --shared."""
    for index in itertools.count():
        if stop.wait(interval_seconds):
            return
        disk = recorder.disks[index % len(recorder.disks)]
        recorder.finish_move(recorder.start_move(disk, is_forced=index % 3 < 2))


def cycle_fills(recorder: Recorder, stop: threading.Event, interval_seconds: float) -> None:
    while not stop.wait(interval_seconds):
        with fill_devices(recorder):
            stop.wait(FULL_SECONDS)


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("record_directory", type=Path, help="a directory that does not exist")
    parser.add_argument("--petal", default="petal", help="the binary")
    parser.add_argument("--config", required=True, help="the cluster's petal.toml")
    parser.add_argument("--gateways", nargs="+", required=True, metavar="NAME")
    parser.add_argument("--metadata-servers", nargs="+", required=True, metavar="NAME",
                        help="the names that the outage events use")
    parser.add_argument("--seed", type=int, default=1, help="also a part of the disks' names")
    parser.add_argument("--disks", type=int, default=6)
    parser.add_argument("--rate", type=float, default=500, help="requests per second and disk")
    parser.add_argument("--snapshot-interval", type=float, default=3, metavar="SECONDS")
    parser.add_argument("--move-interval", type=float, default=5, metavar="SECONDS")
    parser.add_argument("--fill-interval", type=float, metavar="SECONDS",
                        help="fill the devices this often; default: never")
    return parser.parse_args()


def main() -> None:
    arguments = parse_arguments()
    signals = {signal.SIGTERM, signal.SIGUSR1}
    signal.pthread_sigmask(signal.SIG_BLOCK, signals)
    recorder = Recorder([arguments.petal, "--config", arguments.config], arguments.record_directory,
                        arguments.seed, arguments.rate)
    print(f"Unix time minus record time: {time.time() - time.monotonic():.3f}", flush=True)
    recorder.start_load(arguments.disks, arguments.gateways, arguments.metadata_servers)
    stop = threading.Event()
    with ThreadPoolExecutor() as executor:
        tasks = [executor.submit(recorder.cycle_snapshots, stop, arguments.snapshot_interval),
                 executor.submit(MapSampler(recorder).sample_until_stopped, stop),
                 executor.submit(cycle_moves, recorder, stop, arguments.move_interval)]
        if arguments.fill_interval is not None:
            tasks.append(executor.submit(cycle_fills, recorder, stop, arguments.fill_interval))
        for task in tasks:
            task.add_done_callback(
                lambda ended: print(f"a task ended; error: {ended.exception()!r}", flush=True))
        signal.sigwait({signal.SIGTERM})
        stop.set()
    recorder.stop_clients()
    recorder.scan_live_snapshots()
    recorder.compare_copies()
    while True:
        recorder.scan_disks()
        print("read back every disk", flush=True)
        if signal.sigwait(signals) == signal.SIGTERM:
            break
    for task in tasks:
        task.result()


if __name__ == "__main__":
    main()
