"""Hosts that hold the others back: by being slowed, by having more guests, or by having the hot ones."""

import contextlib
import json
import os
import subprocess
import tempfile
import time
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from experiment import LOADED_FROM, SIMCLOCK, Figures, Options, Results, experiment, read_progress, setting

# They leave a worker a sixth of it. The figures say how much less that is than it had been using.
LOOPS_ON_A_CORE = 5


@dataclass
class Host:
    agent: int
    cores: list[int]

    def workers(self) -> list[int]:
        threads = Path(f"/proc/{self.agent}/task").iterdir()
        return [int(child) for thread in threads for child in (thread / "children").read_text().split()]

    def share_of_cores(self, seconds: float) -> float:
        """How much of its cores' time its workers get."""

        def cpu_seconds() -> float:
            return sum(int(Path(f"/proc/{pid}/schedstat").read_text().split()[0]) for pid in self.workers()) / 1e9

        before = cpu_seconds()
        time.sleep(seconds)
        return (cpu_seconds() - before) / seconds / len(self.cores)


def start_on(stack: contextlib.ExitStack, cores: list[int], *command: str | Path) -> subprocess.Popen[str]:
    confined = ["setpriv", "--pdeathsig", "KILL", "taskset", "-c", ",".join(map(str, cores)), *map(str, command)]
    process = stack.enter_context(
        subprocess.Popen(confined, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, text=True)
    )
    stack.callback(process.kill)
    return process


@contextlib.contextmanager
def cluster(count: int, cores_each: int) -> Iterator[tuple[list[Host], Options]]:
    """Agents on this machine, each kept to cores of its own as a real host is."""
    cpus = sorted(os.sched_getaffinity(0))
    if len(cpus) < count * cores_each:
        raise SystemExit(f"this benchmark needs {count * cores_each} cores")
    with contextlib.ExitStack() as stack:
        folder = Path(stack.enter_context(tempfile.TemporaryDirectory(prefix="simclock-benchmark-")))
        key = folder / "key"
        subprocess.run([SIMCLOCK, "keygen", key], check=True, capture_output=True)
        hosts, addresses = [], []
        for number in range(count):
            cores = cpus[number * cores_each : (number + 1) * cores_each]
            where = ("--listen", "127.0.0.1:0", "--data", folder / str(number), "--key-file", key)
            # Agents with one host name would be taken to share their cores.
            renamed = ("unshare", "--map-root-user", "--uts", "sh", "-c", f'hostname host{number} && exec "$0" "$@"')
            agent = start_on(stack, cores, *renamed, SIMCLOCK, "agent", *map(str, where))
            assert agent.stdout
            addresses.append(agent.stdout.readline().split()[-1])
            hosts.append(Host(agent.pid, cores))
        file = folder / "cluster.yaml"
        file.write_text(json.dumps({"key_file": str(key), "hosts": addresses}))
        yield hosts, ["--cluster", str(file), "--cores", str(cores_each), "--placement", "spread"]


@contextlib.contextmanager
def compared_experiment(
    scenario: str, options: Options, hosts: Options, meanwhile: Callable[[Path], None] | None = None
) -> Iterator[Results]:
    """Its digest must be that of the same run on one undisturbed host."""
    with experiment(scenario, [*options, "--hosts", "1"]) as plain:
        digest = plain.summary["digest"]
    with experiment(scenario, [*options, *hosts], meanwhile) as results:
        if results.summary["digest"] != digest:
            raise SystemExit(f"{scenario} gave another digest on uneven hosts")
        yield results


def loaded_until(end: int) -> Options:
    return [*setting(f"vars.seconds={end - LOADED_FROM}"), "--duration", f"{end + 15}s"]


def moves(results: Results) -> float:
    return float(results.summary["epoch"] - 1)


def straggler(options: Options) -> Figures:
    """Busy loops make one of eight hosts five times slower, three simulated seconds into the load."""
    slowed_at, end = LOADED_FROM + 3, LOADED_FROM + 12
    shares = []
    with cluster(8, 2) as (hosts, where), contextlib.ExitStack() as loops:
        victim = hosts[3]

        def slow_a_host(folder: Path) -> None:
            while not any(line["virtual_ns"] >= (slowed_at - 1) * 1e9 for line in read_progress(folder)[-1:]):
                time.sleep(0.1)
            shares.append(victim.share_of_cores(1))
            while read_progress(folder)[-1]["virtual_ns"] < slowed_at * 1e9:
                time.sleep(0.02)
            for core in victim.cores * LOOPS_ON_A_CORE:
                start_on(loops, [core], "sh", "-c", "while :; do :; done")
            shares.append(victim.share_of_cores(2))

        with compared_experiment("corvid/wan.yaml", [*loaded_until(end), *options], where, slow_a_host) as results:
            before = results.rate("wall_seconds", LOADED_FROM + 1, slowed_at)
            starts = [tenths / 10 for tenths in range(slowed_at * 10 + 1, (end - 1) * 10)]
            back_at = next((at for at in starts if results.rate("wall_seconds", at, at + 1) <= 2 * before), end)
            figures = {
                "slowdown before": before,
                "times less CPU for the slowed host": shares[0] / shares[1],
                "slowdown while slowed": results.rate("wall_seconds", slowed_at + 0.1, slowed_at + 0.3),
                "slowdown at the end": results.rate("wall_seconds", end - 3, end),
                "time to get within twice, s": (back_at - slowed_at) * results.rate("wall_seconds", slowed_at, back_at),
                "moves": moves(results),
            }
    return figures


def blame_of_the_fullest(results: Results) -> float:
    """The share of the loaded phase's progress lines that name the host with the most guests."""
    hosts = json.loads((results.folder / "hosts.json").read_text())
    _, fullest = max((host["guests"], host["name"]) for host in hosts)
    lines: list[dict[str, Any]] = [line for line in results.progress if line["virtual_ns"] > LOADED_FROM * 1e9]
    return [line["held_by_host"] for line in lines].count(fullest) / len(lines)


def crowded_host(options: Options) -> Figures:
    """Nine of corvid-wan's sites on eight hosts, so that one has 60 guests and the others 30; and on nine."""
    end = LOADED_FROM + 8
    sites = setting(
        *(f"guests.{group}.count=45" for group in ("primary", "second", "third")),
        "guests.client.count=135",
        'guests.primary.at="site{{index / 5}}"',
        'guests.second.at="site{{index / 15 * 3 + (index / 5 + 1) % 3}}"',
        'guests.third.at="site{{index / 15 * 3 + (index / 5 + 2) % 3}}"',
        'guests.client.at="site{{index / 15}}"',
    )
    figures = {}
    for count, cores in ((9, 1), (8, 1), (8, 2)):
        with cluster(count, cores) as (_, where):
            with compared_experiment("corvid/small.yaml", [*sites, *loaded_until(end), *options], where) as results:
                name = f"{count} hosts of {cores} cores"
                figures[f"{name}: slowdown"] = results.rate("wall_seconds", LOADED_FROM, end)
                figures[f"{name}: moves"] = moves(results)
                if (count, cores) == (8, 1):
                    figures[f"{name}: blame on the fullest, %"] = 100 * blame_of_the_fullest(results)
    return figures


def hot_servers(options: Options) -> Figures:
    """corvid-wan on eight hosts, with a skew that sends half of all requests to one group."""
    end = LOADED_FROM + 12
    options = [*setting("vars.skew=1.75"), *loaded_until(end), *options]
    with cluster(8, 2) as (_, where), compared_experiment("corvid/wan.yaml", options, where) as results:
        return {
            "slowdown at first": results.rate("wall_seconds", LOADED_FROM + 0.5, LOADED_FROM + 1.5),
            "slowdown at the end": results.rate("wall_seconds", end - 2, end),
            "moves": moves(results),
        }
