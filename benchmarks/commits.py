#!/usr/bin/env python3
"""How commits and `resume` grow with the hosts and with the past, on agents of this machine.

    commits.py hosts 8 40 256         from the clock's passing an instant to its being saved, with guests on every host
    commits.py voters 40 256 1000     the speed of a run on one host, beside agents that only vote
    commits.py recoveries 0 30 100    the gap between commits, and memory, after so many recoveries
    commits.py resume 1 4 23          what `resume` takes after so many simulated hours, and memory
    commits.py faults 1000            whether so many agents give the digest of one, through faults

It needs `tools/build --tests`. SIMCLOCK names another build to measure.
"""

import argparse
import bisect
import itertools
import json
import signal
import statistics
import time
from collections import Counter
from collections.abc import Iterator

from experiment import ROOT, Figures, read_progress, setting
from loopback_cluster import Cluster, Line, cpu_seconds, loopback_cluster, megabytes

Rows = Iterator[Figures]


def start_run(cluster: Cluster, guests: int, period_ms: int, *words: str) -> None:
    program = ROOT / "build/benchmarks/hosts/chatter"
    values = setting(f"vars.guests={guests}", f"vars.period_ms={period_ms}", f"vars.program={program}")
    scenario = ROOT / "benchmarks/scenarios/chatter.yaml"
    cluster.command("run", scenario, "--cluster", cluster.file, "--out", cluster.results, *values, *words)


def wait_for_saving(cluster: Cluster) -> Line:
    """Until something is saved that has not happened yet."""
    reached = cluster.wait_until(lambda line: True)["virtual_ns"]
    return cluster.wait_until(lambda line: line["saved_until_ns"] > reached)


def memory(cluster: Cluster) -> Figures:
    return {
        "coordinator's MB": megabytes(cluster.coordinator),
        "MB of an agent": statistics.mean(map(megabytes, cluster.agents.values())),
    }


def observe(cluster: Cluster, seconds: float) -> Figures:
    def cpu() -> tuple[float, float]:
        return cpu_seconds(cluster.coordinator), sum(map(cpu_seconds, cluster.agents.values()))

    first, cpu_before = wait_for_saving(cluster), cpu()
    last = cluster.wait_until(lambda line: line["wall_seconds"] > first["wall_seconds"] + seconds)
    cpu_after = cpu()
    wait_for_saving(cluster)
    lines = [line for line in read_progress(cluster.results) if line["wall_seconds"] >= first["wall_seconds"]]

    def when(key: str, instant: float) -> float:
        return lines[bisect.bisect_left(lines, instant, key=lambda line: line[key])]["wall_seconds"]

    span, wall = last["virtual_ns"] - first["virtual_ns"], last["wall_seconds"] - first["wall_seconds"]
    instants = [first["virtual_ns"] + span * step / 1000 for step in range(1, 1000)]
    pairs = itertools.pairwise(lines)
    commits = [first, *(line for before, line in pairs if line["saved_until_ns"] > before["saved_until_ns"])]
    causes: Counter[str] = Counter()
    for told in map(json.loads, (cluster.results / "progress.jsonl").read_text().split("\n")[:-1]):
        if told["wall_seconds"] > first["wall_seconds"] + 1 and "wall_time" in told:
            causes.update(told["wall_time"]["by_cause"])
    return {
        "s until saved": statistics.median(when("saved_until_ns", at) - when("virtual_ns", at) for at in instants),
        "s between commits": (commits[-1]["wall_seconds"] - first["wall_seconds"]) / (len(commits) - 1),
        "slowdown": wall / span * 1e9,
        "share spent waiting for the coordinator": causes["coordinator"] / causes.total(),
        "coordinator's cores": (cpu_after[0] - cpu_before[0]) / wall,
        "agents' cores": (cpu_after[1] - cpu_before[1]) / wall,
        **memory(cluster),
    }


def hosts(options: argparse.Namespace) -> Rows:
    for size in options.sizes:
        with loopback_cluster(size) as cluster:
            start_run(cluster, 2560, 1000, "--placement", "spread", "--cores", "1", "--checkpoint-every", "3s")
            yield observe(cluster, options.seconds)


def voters(options: argparse.Namespace) -> Rows:
    for size in options.sizes:
        with loopback_cluster(size) as cluster:
            start_run(cluster, 600, options.period_ms, "--cores", "1", *setting("guests.node.host=0"))
            yield observe(cluster, options.seconds)


def restart(cluster: Cluster, host: int) -> None:
    epoch = cluster.wait_until(lambda line: True)["epoch"]
    cluster.kill_agent(host)
    cluster.start_agent(host)
    cluster.wait_until(lambda line: line["epoch"] > epoch)
    wait_for_saving(cluster)


def runners(cluster: Cluster) -> list[int]:
    listed = json.loads((cluster.results / "hosts.json").read_text())
    return [number for number, host in enumerate(listed) if host["guests"]]


def recoveries(options: argparse.Namespace) -> Rows:
    with loopback_cluster(options.hosts) as cluster:
        start_run(cluster, 600, 100, "--placement", "spread", "--cores", "1", "--checkpoint-every", "1s")
        wait_for_saving(cluster)
        for done, size in itertools.pairwise([0, *options.sizes]):
            for number in range(done, size):
                restart(cluster, runners(cluster)[number % (options.hosts - 2)])
            time.sleep(4)  # An epoch's first commits come more often.
            yield observe(cluster, options.seconds)


def resume(options: argparse.Namespace) -> Rows:
    def resume_at(instant: int) -> Figures:
        checkpoint = cluster.wait_until(lambda line: line["virtual_ns"] >= instant)["checkpoint_ns"]
        # Just after a checkpoint, so that each time has as much to repeat.
        cluster.wait_until(lambda line: line["checkpoint_ns"] > checkpoint)
        figures = memory(cluster)
        cluster.coordinator.kill()
        cluster.coordinator.wait()
        figures["MB of records"] = sum(file.stat().st_size for file in cluster.results.glob("records/*")) / 1e6
        began = time.monotonic()
        cluster.command("resume", cluster.results)
        reached = cluster.wait_until(lambda line: True)["virtual_ns"]
        cluster.wait_until(lambda line: line["virtual_ns"] > reached)
        figures["s until the clock is back"] = time.monotonic() - began
        figures["coordinator's CPU s"] = cpu_seconds(cluster.coordinator)
        summary = cluster.results / "summary.json"
        cluster.wait_until(lambda line: float(json.loads(summary.read_text())["virtual_seconds"]) * 1e9 > reached)
        return figures | {"s until more is shown": time.monotonic() - began}

    # Hosts that keep step would take ten times as long over a day.
    with loopback_cluster(1) as cluster:
        start_run(cluster, 300, 2500, "--cores", "1", "--checkpoint-every", "1s", *setting("guests.node.cpu=free"))
        yield from (resume_at(hours * 3600 * 10**9) for hours in options.sizes)


def faults(options: argparse.Namespace) -> Rows:
    def start(cluster: Cluster) -> None:
        start_run(cluster, 600, 10, "--placement", "auto", "--cores", "4", *setting("duration=20s"))

    def digest(cluster: Cluster) -> str:
        if cluster.coordinator.wait() != 0:
            raise SystemExit((cluster.folder / "log").read_text()[-2000:])
        return str(json.loads((cluster.results / "summary.json").read_text())["digest"])

    with loopback_cluster(1) as cluster:
        start(cluster)
        undisturbed = digest(cluster)
    for size in options.sizes:
        with loopback_cluster(size) as cluster:
            figures, began = {}, time.monotonic()
            start(cluster)
            for step in inflict_faults(cluster):
                wait_for_saving(cluster)
                wait_for_saving(cluster)
                figures[f"s for {step}"], began = time.monotonic() - began, time.monotonic()
            if digest(cluster) != undisturbed:
                raise SystemExit("the faults have changed the digest")
            yield figures


def inflict_faults(cluster: Cluster) -> Iterator[str]:
    yield "the start"
    for host in [host for host in cluster.agents if host not in runners(cluster)][::10]:
        cluster.kill_agent(host)
    yield "a tenth of the hosts"
    cluster.agents[runners(cluster)[0]].send_signal(signal.SIGSTOP)
    yield "a silent host with guests"
    cluster.coordinator.kill()
    cluster.coordinator.wait()
    cluster.command("resume", cluster.results)
    yield "the coordinator"


def main() -> None:
    measures = {measure.__name__: measure for measure in (hosts, voters, recoveries, resume, faults)}
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("measure", choices=measures)
    parser.add_argument("sizes", type=int, nargs="+")
    parser.add_argument("--seconds", type=float, default=10, help="for which each size is watched")
    parser.add_argument("--hosts", type=int, default=8, help="for recoveries")
    parser.add_argument("--period-ms", type=int, default=10, help="for voters: between a guest's packets")
    options = parser.parse_args()
    signal.signal(signal.SIGTERM, signal.default_int_handler)  # So that no folder is left.
    for size, figures in zip(options.sizes, measures[options.measure](options), strict=True):
        print(f"{size}:", ", ".join(f"{name} {value:.3g}" for name, value in figures.items()), flush=True)


if __name__ == "__main__":
    main()
