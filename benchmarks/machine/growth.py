#!/usr/bin/python3
"""Whether a guest's cost grows faster than its work: CPU time for each thing at two sizes, beside Linux's."""

import statistics

from timing import Command, cpu_seconds, start

SMALL_COUNTS = {
    "files": 10_000,
    "open-files": 1500,
    "file-pages": 25_000,
    "locks": 1000,
    "descriptors": 1500,
    "mappings": 3000,
    "heap-pages": 50_000,
    "threads": 2500,
    "left-threads": 2500,
    "processes": 400,
    "programs": 200,
    "acceptors": 30,
    "growing-block": 1000,
    "protections": 2500,
    "sparse-heap": 10_000,
    "mapped-files": 500,
    "mapped-log": 10_000,
    "mapped-pages": 10_000,
    "shared-pages": 10_000,
    "synced-files": 1000,
    "timers": 1500,
}
FACTOR = 10


def microseconds_each(program: Command, count: int, repeats: int) -> float:
    seconds = [cpu_seconds([*program, str(count)]) - cpu_seconds([*program, "1"]) for _ in range(repeats)]
    return statistics.median(seconds) / count * 1e6


def main() -> None:
    arguments = start(__doc__)
    print(f"| Things | Count | As a guest, µs each | At {FACTOR} times | Natively | At {FACTOR} times |")
    print("| --- " * 6 + "|")
    for name, small in SMALL_COUNTS.items():
        if arguments.only in name:
            native = [str(arguments.programs / "machine-growth"), name]
            guest = [str(arguments.programs / "run-guests"), "--", *native]
            times = [
                f"{microseconds_each(program, count, arguments.repeats):.1f}"
                for program in (guest, native)
                for count in (small, small * FACTOR)
            ]
            print(f"| {name} | {small:,} | {' | '.join(times)} |", flush=True)


if __name__ == "__main__":
    main()
