#!/usr/bin/python3
"""What the guest machine's basic operations cost."""

import statistics
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path

from timing import Command, cpu_seconds, start


@dataclass
class Cost:
    """The time that `with_work` takes beyond `without`, shared among `count` operations."""

    name: str
    count: int
    with_work: Command
    without: Command


def all_costs(programs: Path) -> list[Cost]:
    def guests(*options: object, cpu: str = "free") -> Command:
        return [str(programs / "run-guests"), "--cpu", cpu, *map(str, options), "--"]

    def counted(name: str, count: int, command: Callable[[int], Command]) -> Cost:
        return Cost(name, count, command(count), command(0))

    def workload(name: str, kind: str, count: int, runner: Command) -> Cost:
        return counted(name, count, lambda n: [*runner, str(programs / "machine-workloads"), kind, str(n)])

    def shell_loop(count: int) -> Command:
        return ["bash", "-c", f"for ((i = 0; i < {count}; ++i)); do /bin/true; done"]

    def redis(count: int) -> Command:
        return [*guests("--copies", count, "--servers", count, "--seconds", 0.02), "redis-server"]

    def forks_in_crowd(size: int) -> Cost:
        crowd = [*guests("--copies", size), str(programs / "machine-workloads"), "fork-when-grown"]
        return Cost(f"first fork among {size} guests", size, [*crowd, "1"], [*crowd, "0"])

    return [
        workload("system call", "call", 10**7, guests()),
        workload("system call, x87 in use", "call-after-x87", 3 * 10**6, guests()),
        workload("system call, measured", "call", 300_000, guests(cpu="measured")),
        workload("system call, native", "call", 3 * 10**6, []),
        workload("clock read", "clock", 10**8, guests()),
        workload("rdtsc", "rdtsc", 10**7, guests()),
        workload("rdtsc, measured", "rdtsc", 300_000, guests(cpu="measured")),
        workload("thread switch", "threads", 5 * 10**6, guests()),
        workload("process switch", "processes", 200_000, guests()),
        workload("mmap, touch, munmap", "map", 200_000, guests()),
        workload("mmap, touch, munmap, native", "map", 200_000, []),
        workload("fork and wait", "fork", 2000, guests()),
        workload("fork and wait, native", "fork", 2000, []),
        counted("shell command", 1000, lambda n: [*guests(), *shell_loop(n)]),
        counted("shell command, native", 1000, shell_loop),
        workload("call-free multiply", "compute", 10**9, guests()),
        workload("call-free multiply, native", "compute", 10**9, []),
        forks_in_crowd(40),
        forks_in_crowd(400),
        Cost("start of a redis server", 100, redis(101), redis(1)),
    ]


def main() -> None:
    arguments = start(__doc__)
    for cost in all_costs(arguments.programs):
        if arguments.only in cost.name:
            times = [
                (cpu_seconds(cost.with_work) - cpu_seconds(cost.without)) / cost.count * 1e9
                for _ in range(arguments.repeats)
            ]
            print(
                f"{cost.name}: {statistics.median(times):,.1f} ns ({min(times):,.1f} to {max(times):,.1f})", flush=True
            )


if __name__ == "__main__":
    main()
