#!/usr/bin/python3
"""Runs fio as a guest, and prints what it finds beside what the disk's settings say that it should."""

import argparse
import json
import sys
import tempfile
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from cases import simclock

# The settings alone say nothing of computing, so the first is the one that is held to them.
KINDS = {"cpu: free": {"cpu": "free"}, "cpu: modelled": {"cpu": "modelled"}, "kind: vm": {"kind": "vm", "cpu": "free"}}
TOLERANCE = 0.1
PAGE = 4096
MEMORY = 256 << 20
DEPTHS = (1, 2, 4, 8, 16, 32, 64)


@dataclass(frozen=True)
class Disk:
    """In seconds and bytes."""

    latency: float
    iops: int
    bandwidth: float
    fsync: float

    def settings(self) -> dict[str, str | int]:
        times = {"latency": f"{self.latency}s", "fsync": f"{self.fsync}s"}
        return {**times, "iops": self.iops, "bandwidth": f"{self.bandwidth}Bps"}

    def requests_a_second(self, depth: int) -> float:
        return min(depth / (self.latency + PAGE / self.bandwidth), self.iops)

    def syncs_a_second(self, jobs: int) -> float:
        """Many jobs fall into two groups: one is being flushed while the other waits for the next flush."""
        return min(max(jobs / 2, 1) / (self.fsync + PAGE / self.bandwidth), self.iops)


DISKS = {"default": Disk(80e-6, 100_000, 1e9, 200e-6), "network volume": Disk(600e-6, 3000, 125e6, 2e-3)}


@dataclass(frozen=True)
class Job:
    name: str
    options: str
    expected: Callable[[Disk], float] | None = None
    field: str = "iops"

    def run(self, disk: Disk, kind: str) -> float:
        command = f"fio --name=job --output-format=json --group_reporting --thread --unlink=1 {self.options}"
        guest = {"run": command, "disk": disk.settings(), "memory": MEMORY, **KINDS[kind]}
        with tempfile.TemporaryDirectory(prefix="simclock-accuracy-") as scratch:
            scenario, results = Path(scratch, "scenario.yaml"), Path(scratch, "results")
            scenario.write_text(json.dumps({"duration": "1h", "guests": {"fio": guest}}))
            simclock("run", scenario, "--out", results, "--cores", "1")
            report: dict[str, Any] = json.loads((results / "guests/fio/stdout").read_text())["jobs"][0]
        total = float(report["read"][self.field] + report["write"][self.field])
        return total / 1e6 if self.field == "bw_bytes" else total


def random_reads(depth: int) -> Job:
    options = f"--rw=randread --direct=1 --ioengine=libaio --iodepth={depth} --size=32M --runtime=1 --time_based"
    return Job(f"Random 4 KiB reads a second, depth {depth}", options, lambda disk: disk.requests_a_second(depth))


def syncs(name: str, jobs: int) -> Job:
    options = f"--rw=write --fdatasync=1 --overwrite=1 --numjobs={jobs} --size=1M --runtime=1 --time_based"
    return Job(f"4 KiB writes synced a second, {name}", options, lambda disk: disk.syncs_a_second(jobs))


def stream(name: str, options: str, share_of_bandwidth: float = 1) -> Job:
    """A share of 0 is for what never reaches the disk."""

    def expected(disk: Disk) -> float:
        return share_of_bandwidth * disk.bandwidth / 1e6

    return Job(f"{name}, MB/s", options, expected if share_of_bandwidth > 0 else None, "bw_bytes")


# Writing ends with the cache still holding its limit of dirty pages.
DIRTY_SHARE = MEMORY * 7 / 8 / 5 / (1 << 30)
JOBS = [
    *map(random_reads, DEPTHS),
    stream("Direct reads in sequence", "--rw=read --direct=1 --ioengine=libaio --iodepth=4 --bs=1M --size=128M"),
    stream("Direct writes in sequence", "--rw=write --direct=1 --ioengine=libaio --iodepth=4 --bs=1M --size=128M"),
    syncs("1 job", 1),
    syncs("32 jobs", 32),
    stream("Buffered writes of 1 GiB", "--rw=write --bs=1M --size=1G", 1 / (1 - DIRTY_SHARE)),
    stream(
        "Buffered writes within the cache",
        "--rw=write --bs=1M --size=16M --invalidate=0 --runtime=30ms --time_based",
        0,
    ),
    stream("Cold reads in sequence", "--rw=read --bs=64K --size=128M"),
    stream(
        "Warm reads in sequence",
        "--rw=read --bs=64K --size=64M --invalidate=0 --pre_read=1 --runtime=30ms --time_based",
        0,
    ),
    Job("Cold random 4 KiB reads a second", "--rw=randread --size=32M", lambda disk: disk.requests_a_second(1)),
    Job("Warm random 4 KiB reads a second", "--rw=randread --size=64M --invalidate=0 --pre_read=1"),
]

Found = dict[tuple[str, str, str], float]


def print_table(name: str, jobs: list[Job], kinds: list[str], found: Found) -> None:
    print(f"\n| {name} | by the settings | {' | '.join(kinds)} |\n|{' --- |' * (2 + len(kinds))}")
    for job in jobs:
        expected = f"{job.expected(DISKS[name]):,.0f}" if job.expected else "no limit"
        print(f"| {job.name} | {expected} | {' | '.join(f'{found[name, job.name, kind]:,.0f}' for kind in kinds)} |")


def plot(kinds: list[str], found: Found, file: Path) -> None:
    import matplotlib.figure

    matplotlib.rcParams.update({"svg.fonttype": "none", "svg.hashsalt": "simclock"})
    picture = matplotlib.figure.Figure(figsize=(7, 3.5), layout="constrained")
    axes = picture.subplots()
    for (name, disk), colour in zip(DISKS.items(), ("C0", "C1")):
        depths = [2 ** (step / 8) for step in range(49)]
        by_settings = [min(depth * disk.requests_a_second(1), disk.iops) for depth in depths]
        axes.plot(depths, by_settings, color=colour, label=f"{name}: settings")
        for kind, marker in zip(kinds, "o+x"):
            rates = [found[name, random_reads(depth).name, kind] for depth in DEPTHS]
            axes.plot(DEPTHS, rates, marker, color=colour, fillstyle="none", label=f"{name}: fio, {kind}")
    axes.set(xscale="log", yscale="log", xlabel="Requests in flight", ylabel="Random 4 KiB reads a second")
    axes.set_xticks(DEPTHS, [str(depth) for depth in DEPTHS])
    axes.grid(alpha=0.3)
    axes.legend(loc="center right", fontsize="small")
    picture.savefig(file, metadata={"Date": None})


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    # Saves building the VM kernel; the time gained was not measured. It is off because the VM is the real Linux to
    # compare with. Turn it on for a quick look at the model alone. See journal/decisions/files/disk-queue-and-cache.md.
    parser.add_argument("--no-vm", action="store_true", help="leave out the VM, which needs its kernel built")
    parser.add_argument("--jobs", type=int, default=4, help="runs at once")
    parser.add_argument("--plots", type=Path, help="a folder to draw the figure in")
    options = parser.parse_args()
    kinds = list(KINDS)[: 2 if options.no_vm else 3]
    if not options.no_vm:
        simclock("build-vm-kernel")
    with ThreadPoolExecutor(options.jobs) as pool:
        runs = {
            (name, job.name, kind): pool.submit(job.run, disk, kind)
            for name, disk in DISKS.items()
            for job in JOBS
            for kind in kinds
        }
    found = {key: run.result() for key, run in runs.items()}
    for name in DISKS:
        print_table(name, JOBS, kinds, found)
    if options.plots:
        options.plots.mkdir(parents=True, exist_ok=True)
        plot(kinds, found, options.plots / "disk.svg")
    apart = [
        f"{job.name} ({name})"
        for name, disk in DISKS.items()
        for job in JOBS
        if job.expected
        if abs(found[name, job.name, "cpu: free"] / job.expected(disk) - 1) > TOLERANCE
    ]
    if apart:
        sys.exit(f"more than {TOLERANCE:.0%} from the settings: {'; '.join(apart)}")


if __name__ == "__main__":
    main()
