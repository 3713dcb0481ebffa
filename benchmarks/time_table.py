#!/usr/bin/python3
"""Prints where a run's wall time went, phase by phase, as a table in Markdown.

    benchmarks/time_table.py RESULTS [NAME=SECONDS]...

Each NAME=SECONDS begins a phase at that virtual time. Without any, the run's events begin them.
"""

import argparse
import itertools
import json
import math
from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator, Mapping
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

from experiment import Results

Seconds = defaultdict[str, float]
Line = dict[str, Any]

COMPUTING = ("programs", "kernel", "translating", "pricing", "switching", "vms", "starting")
WRITING = ("records", "checkpoints", "finishing", "host_files")
WORK = (*COMPUTING, "network", *WRITING)
MOST_PHASES = 8
# A machine is the slower one if a hypervisor takes this much of what its cores wanted.
MUCH_STOLEN = 0.15

NOTES = """
The limit is the workers' measured work, shared perfectly among the cores of the hosts that had guests. Workers keep within a lookahead of each other, so all end a phase together.
"Done" is therefore when each would have ended it if it had never waited, and the long tail lies between the 90% and the last. The shares of workers' time are sampled every 4 ms, and those of cores' time are Linux's counts."""


def seconds() -> Seconds:
    return defaultdict(float)


def add(total: Seconds, parts: Mapping[str, float], scale: float) -> None:
    for name, value in parts.items():
        total[name] += value * scale


def share(parts: Seconds, names: Iterable[str], whole: float) -> str:
    return f"{100 * sum(parts[name] for name in names) / whole:.0f}%" if whole else ""


def largest(parts: Seconds, whole: float, most: int) -> str:
    names = sorted(parts, key=lambda name: -parts[name])[:most]
    return ", ".join(f"{name} {share(parts, [name], whole)}" for name in names if parts[name] >= whole / 100)


@dataclass
class Phase:
    name: str
    began: float
    ended: float
    virtual: float
    hindmost: Seconds = field(default_factory=seconds)
    guests: Seconds = field(default_factory=seconds)
    workers: Seconds = field(default_factory=seconds)
    cores: Seconds = field(default_factory=seconds)
    cores_by_host: defaultdict[str, Seconds] = field(default_factory=lambda: defaultdict(seconds))
    # By epoch, since a new plan has other workers; then by host and worker.
    busy: defaultdict[int, Seconds] = field(default_factory=lambda: defaultdict(seconds))
    most_cores: float = 0

    @property
    def wall(self) -> float:
        return self.ended - self.began

    def overlaps(self, progress: list[Line], key: str) -> Iterator[tuple[Line, float, float]]:
        """Each line with that key, the seconds that it tells of, and the share of those that are in this phase."""
        since = 0.0
        for line in progress:
            if key in line and line["wall_seconds"] > since:
                span = line["wall_seconds"] - since
                if (inside := min(line["wall_seconds"], self.ended) - max(since, self.began)) > 0:
                    yield line, span, inside / span
                since = line["wall_seconds"]

    def read(self, progress: list[Line], machine_of: dict[str, str]) -> "Phase":
        for line, _, part in self.overlaps(progress, "wall_time"):
            add(self.hindmost, line["wall_time"]["by_cause"], part)
            add(self.guests, line["wall_time"]["by_guest"], part)
        counts = []
        for line, span, part in self.overlaps(progress, "hosts"):
            for name, host in line["hosts"].items():
                add(self.workers, host["workers"], part)
                self.cores["agent"] += host["cores"].get("agent", 0) * part
                add(self.cores_by_host[name], host["cores"], part)
                add(self.busy[line["epoch"]], {f"{name}/{at}": busy for at, busy in enumerate(host["busy"])}, part)
            machines = {machine_of[name]: host["cores"] | {"agent": 0} for name, host in line["hosts"].items()}
            for cores in machines.values():
                add(self.cores, cores, part)
            counts.append(sum(map(core_seconds, machines.values())) / span)
        self.most_cores = round(quantile(counts, 0.75))
        return self

    @property
    def limit(self) -> float:
        return sum(self.workers[cause] for cause in WORK) / self.most_cores if self.most_cores else 0

    def done(self, part: float) -> float:
        return sum(quantile(list(workers.values()), part) for workers in self.busy.values())

    def of_workers(self, *causes: str) -> str:
        return share(self.workers, causes, sum(self.workers.values()))

    def of_cores(self, name: str) -> str:
        return share(self.cores, [name], core_seconds(self.cores))

    def why_last(self) -> str:
        if self.hindmost["recovering"] > self.wall / 2:
            return "A fault"
        workers = max(self.busy.values(), key=lambda each: sum(each.values()), default=seconds())
        if not workers:
            return ""
        host = max(workers, key=lambda name: workers[name]).split("/")[0]
        cores = self.cores_by_host[host]
        if self.done(1) < self.wall / 2:
            return "Waiting for others"
        if cores["stolen"] > MUCH_STOLEN * (cores["stolen"] + cores["busy"]):
            return f"A slower machine: {host}"
        return f"More work, on {host}" if self.done(1) > 1.25 * self.done(0.5) else "All were about as busy"


def core_seconds(cores: Mapping[str, float]) -> float:
    return sum(value for name, value in cores.items() if name != "agent")


def quantile(values: list[float], part: float) -> float:
    return sorted(values)[max(math.ceil(part * len(values)) - 1, 0)] if values else 0


ROWS: dict[str, Callable[[Phase], str]] = {
    "Virtual s": lambda phase: f"{phase.virtual:.1f}",
    "Wall s": lambda phase: f"{phase.wall:.1f}",
    "Slowdown": lambda phase: f"{phase.wall / phase.virtual:.2f}" if phase.virtual else "",
    "The limit, s": lambda phase: f"{phase.limit:.1f}",
    "Half of the workers done, s": lambda phase: f"{phase.done(0.5):.1f}",
    "90% done, s": lambda phase: f"{phase.done(0.9):.1f}",
    "The last done, s": lambda phase: f"{phase.done(1):.1f}",
    "Workers: computing": lambda phase: phase.of_workers(*COMPUTING),
    "Workers: forwarding packets": lambda phase: phase.of_workers("network"),
    "Workers: writing records and checkpoints": lambda phase: phase.of_workers(*WRITING),
    "Workers: waiting for their own host's": lambda phase: phase.of_workers("keeping_step"),
    "Workers: waiting for other hosts' workers": lambda phase: phase.of_workers("other_hosts"),
    "Workers: waiting for the coordinator": lambda phase: phase.of_workers("coordinator"),
    "Cores: agents sending, hashing and copying": lambda phase: phase.of_cores("agent"),
    "Cores: waiting for a disk": lambda phase: phase.of_cores("disk"),
    "Cores: stolen by a hypervisor": lambda phase: phase.of_cores("stolen"),
    "The clock waited for": lambda phase: largest(phase.hindmost, phase.wall, 4),
    "Of that, for guests": lambda phase: largest(phase.guests, phase.wall, 2),
    "Why the last worker was last": Phase.why_last,
}


def starts_of_events(summary: Line) -> list[tuple[str, float]]:
    by_instant = {
        event["at_ns"]: " ".join([event["action"], *event["guests"][:1]])
        for event in reversed(summary.get("events", []))
    }
    return [(name, at / 1e9) for at, name in sorted(by_instant.items())][: MOST_PHASES - 1]


def phases_of(results: Results, starts: list[tuple[str, float]]) -> list[Phase]:
    progress: list[Line] = results.progress
    end, last = progress[-1]["virtual_ns"] / 1e9, progress[-1]["wall_seconds"]
    starts = sorted((start for start in starts if start[1] < end), key=lambda start: start[1])
    if not starts or starts[0][1] > 0:
        starts.insert(0, ("From the start", 0))
    marks = [(name, at, results.at(at, "wall_seconds") if at else 0) for name, at in starts]
    finishing = next(line["wall_seconds"] for line in progress if line["virtual_ns"] == progress[-1]["virtual_ns"])
    marks += [("Saving the results", end, finishing), ("", end, last)]
    phases = [Phase(one[0], one[2], two[2], two[1] - one[1]) for one, two in itertools.pairwise(marks)]
    hosts = json.loads((results.folder / "hosts.json").read_text())
    machine_of = {host["name"]: host["address"].rpartition(":")[0] for host in hosts}
    return [phase.read(progress, machine_of) for phase in [*phases, Phase("The whole run", 0, last, end)]]


def named_instant(text: str) -> tuple[str, float]:
    name, _, at = text.rpartition("=")
    return name, float(at)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("results", type=Path)
    parser.add_argument("phases", nargs="*", type=named_instant)
    arguments = parser.parse_args()
    results = Results(arguments.results, 0, 0)
    if not any("hosts" in line for line in results.progress):
        parser.error("that run's progress.jsonl does not say what its hosts did; 0.15.0 was the first to")
    phases = phases_of(results, arguments.phases or starts_of_events(results.summary))
    print("| | " + " | ".join(phase.name for phase in phases) + " |")
    print("| --- " * (len(phases) + 1) + "|")
    for title, cell in ROWS.items():
        print(f"| {title} | " + " | ".join(map(cell, phases)) + " |")
    print(NOTES)
    if metrics := results.summary.get("metrics"):
        print(f"\nThe run's metrics: {json.dumps(metrics)}")


if __name__ == "__main__":
    main()
