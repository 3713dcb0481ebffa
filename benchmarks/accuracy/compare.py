#!/usr/bin/python3
"""Runs the cases on process guests and on VMs, and prints how far apart they are."""

import argparse
import os
import statistics
import sys
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field
from pathlib import Path

from cases import CASES, Case, simclock

KINDS = ("process", "vm")
TOLERANCE = 0.1
UNITS = {
    "bulk": "Goodput (Mbit/s)",
    "short-flows": "Mean completion time (ms)",
    "data-centre": "Median completion time (ms)",
    "reordering": "Median completion time (ms)",
    "sharing": "Goodput (Mbit/s)",
    "incast": "Completion time (ms)",
    "drawn-incast": "Geometric mean of a round (ms)",
    "outage": "Time of the retry (s)",
}


@dataclass
class Comparison:
    """One figure's value for each seed."""

    by_kind: dict[str, list[float]] = field(default_factory=lambda: {kind: [] for kind in KINDS})

    def mean(self, kind: str) -> float:
        return statistics.mean(self.by_kind[kind] or [float("nan")])

    def standard_error(self, kind: str) -> float:
        values = self.by_kind[kind]
        return float(statistics.stdev(values) / len(values) ** 0.5) if len(values) > 1 else 0

    def difference(self) -> float:
        return self.mean("process") / self.mean("vm") - 1

    def agrees(self) -> bool:
        return abs(self.difference()) <= TOLERANCE


Groups = dict[str, dict[str, Comparison]]


def compare(cases: list[Case], seeds: int, jobs: int) -> Groups:
    runs = [(case, kind, seed) for case in cases for kind in KINDS for seed in range(1, seeds + 1)]
    cores = sorted(os.sched_getaffinity(0))[-jobs:]

    def take_a_core() -> None:
        """A run pins its worker to the first core that it may use."""
        os.sched_setaffinity(0, [cores.pop()])

    with ThreadPoolExecutor(len(cores), initializer=take_a_core) as pool:
        outcomes = [pool.submit(case.run, kind, seed) for case, kind, seed in runs]
    groups: Groups = defaultdict(lambda: defaultdict(Comparison))
    for (case, kind, _), outcome in zip(runs, outcomes):
        for name, value in outcome.result().items():
            groups[case.group][name].by_kind[kind].append(value)
    return groups


def print_tables(groups: Groups) -> None:
    for group, figures in groups.items():
        print(f"\n| {group}: {UNITS[group]} | process guests | VMs | difference |\n| --- | --- | --- | --- |")
        for name, figure in figures.items():
            values = " | ".join(f"{figure.mean(kind):.4g} ± {figure.standard_error(kind):.2g}" for kind in KINDS)
            print(f"| {name} | {values} | {figure.difference():+.1%} |")


def plot(groups: Groups, folder: Path) -> None:
    import matplotlib.figure

    matplotlib.rcParams.update({"svg.fonttype": "none", "svg.hashsalt": "simclock"})
    labels = {"process": "process guests", "vm": "VMs (Linux 6.12)"}
    for group, figures in groups.items():
        picture = matplotlib.figure.Figure(figsize=(7, 1.2 + 0.3 * len(figures)), layout="constrained")
        axes = picture.subplots()
        for kind, offset in zip(KINDS, (-0.15, 0.15)):
            points = [(x, row + offset) for row, figure in enumerate(figures.values()) for x in figure.by_kind[kind]]
            axes.scatter(*zip(*points), s=14, alpha=0.6, label=labels[kind])
        axes.set_yticks(range(len(figures)), list(figures))
        axes.set(xlabel=UNITS[group], xscale="linear" if group == "sharing" else "log", ylim=(len(figures) - 0.5, -0.5))
        axes.grid(axis="x", which="both", alpha=0.3)
        axes.legend()
        picture.savefig(folder / f"{group}.svg", metadata={"Date": None})


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("only", nargs="*", help="run only the cases whose group and name contain one of these")
    parser.add_argument("--seeds", type=int, default=16)
    parser.add_argument("--jobs", type=int, default=len(os.sched_getaffinity(0)), help="runs at once")
    parser.add_argument("--plots", type=Path, help="a folder to draw the figures in")
    options = parser.parse_args()
    cases = [case for case in CASES if any(word in f"{case.group} {case.name}" for word in options.only or [""])]
    if not cases:
        parser.error("no case matches")
    simclock("build-vm-kernel")
    groups = compare(cases, options.seeds, options.jobs)
    print_tables(groups)
    if options.plots:
        options.plots.mkdir(parents=True, exist_ok=True)
        plot(groups, options.plots)
    apart = [name for figures in groups.values() for name, figure in figures.items() if not figure.agrees()]
    if apart:
        sys.exit(f"more than {TOLERANCE:.0%} apart: {'; '.join(apart)}")


if __name__ == "__main__":
    main()
