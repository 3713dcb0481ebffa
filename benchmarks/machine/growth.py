#!/usr/bin/python3
"""Whether a guest's cost grows faster than its work: CPU time for each thing at two sizes, beside Linux's."""

import argparse
import os
import resource
import tempfile
from pathlib import Path

from costs import PROGRAMS, cpu_seconds

SMALL_COUNTS = {
    "files": 10_000,
    "open-files": 1500,
    "file-pages": 25_000,
    "locks": 1000,
    "descriptors": 1500,
    "mappings": 3000,
    "heap-pages": 50_000,
    "threads": 2500,
    "processes": 500,
    "programs": 200,
}
FACTOR = 10


def microseconds_each(runner: list[str], name: str, count: int) -> float:
    with tempfile.TemporaryDirectory() as folder:
        os.chdir(folder)
        return (cpu_seconds([*runner, name, str(count)]) - cpu_seconds([*runner, name, "1"])) / count * 1e6


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("names", nargs="*", default=SMALL_COUNTS)
    parser.add_argument("--programs", type=Path, default=PROGRAMS)
    arguments = parser.parse_args()
    os.sched_setaffinity(0, {max(os.sched_getaffinity(0))})
    _, most_descriptors = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (most_descriptors, most_descriptors))
    native = [str(arguments.programs.resolve() / "machine-growth")]
    guest = [str(arguments.programs.resolve() / "run-guests"), "--", *native]
    print(f"| Things | Count | As a guest, µs each | At {FACTOR} times | Natively | At {FACTOR} times |")
    print("| --- " * 6 + "|")
    for name in arguments.names:
        counts = SMALL_COUNTS[name], SMALL_COUNTS[name] * FACTOR
        times = [f"{microseconds_each(runner, name, count):.1f}" for runner in (guest, native) for count in counts]
        print(f"| {name} | {counts[0]:,} | {' | '.join(times)} |", flush=True)


if __name__ == "__main__":
    main()
