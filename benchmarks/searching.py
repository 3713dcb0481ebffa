#!/usr/bin/env python3
"""Fault schedules an hour in a study, on all the cores that it may use: searching.py [--schedules N] [SIMCLOCK...]

`lost-writes` is the example of that name. In `slow-start`, loading the store is nine tenths of a run, and the rate is
also given for runs that all begin at time 0.
"""

import argparse
import csv
import resource
import subprocess
import tempfile
import time
from pathlib import Path

from experiment import SIMCLOCK

EXAMPLE = Path(__file__).resolve().parents[1] / "examples/lost-writes"
SLOW_START = """
duration: 60s
guests:
  db:
    count: 6
    run: redis-server --protected-mode no --save ''
    expect: running
  loader:
    count: 6
    start: 100ms
    run: redis-benchmark -h db{{index}} -t set -r 20000 -n 60000 -c 2 -q
  client:
    count: 6
    start: 9900ms
    run: sh -c 'redis-benchmark -h db{{index}} -t get -r 20000 -n 6000 -c 2 -q; sleep 1'
events:
  - {at: 10010ms..10300ms, kill: {any: db, count: 2}, for: 100ms..300ms}
"""


def lost_writes() -> str:
    """Releases before 0.8.0 have no checks, and theirs cost nothing."""
    text = (EXAMPLE / "lost-writes.yaml").read_text()
    return text[: text.index("checks:")].replace("./client.py", f"{EXAMPLE}/client.py")


def measure(simclock: Path, scenario: str, axis: str, schedules: int) -> str:
    def cpu_seconds() -> float:
        return float(sum(resource.getrusage(resource.RUSAGE_CHILDREN)[:2]))

    with tempfile.TemporaryDirectory() as scratch:
        Path(scratch, "scenario.yaml").write_text(scenario)
        began, used = time.monotonic(), cpu_seconds()
        command = [
            str(simclock.resolve()),
            "run",
            "scenario.yaml",
            "--vary",
            f"{axis}=1..{schedules}",
            "--out",
            "study",
        ]
        said = subprocess.run(command, cwd=scratch, capture_output=True, text=True).stderr
        wall, cpu = time.monotonic() - began, cpu_seconds() - used
        rows = list(csv.DictReader(Path(scratch, "study/runs.csv").open()))
    completed = sum(row["status"] == "completed" for row in rows)
    return (
        f"{len(rows) * 3600 / wall:.0f} an hour, {cpu / len(rows):.2f} CPU s each, "
        f"{said.count('runs share')} warm-ups, {completed} completed"
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("simclock", nargs="*", type=Path, default=[SIMCLOCK])
    parser.add_argument("--schedules", type=int, default=1000)
    options = parser.parse_args()
    for name, scenario, axis, schedules in (
        ("lost-writes", lost_writes(), "fault_seed", options.schedules),
        ("slow-start", SLOW_START, "fault_seed", options.schedules),
        ("slow-start from time 0", SLOW_START, "seed", options.schedules // 10),
    ):
        for simclock in options.simclock:
            print(f"{name}, {simclock}: {measure(simclock, scenario, axis, schedules)}", flush=True)


if __name__ == "__main__":
    main()
