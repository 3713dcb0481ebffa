#!/usr/bin/env python3
"""What a lost host costs a run on a cluster of agents on loopback, and what checkpoints cost one that loses none.

lost_host.py silent 8 examples/corvid/wan.yaml --set vars.seconds=600 --duration 1h
lost_host.py silent 3 benchmarks/scenarios/state.yaml
lost_host.py churn 40 examples/corvid/wan.yaml --set vars.seconds=600 --duration 1h
lost_host.py checkpoints 3 benchmarks/scenarios/state.yaml

The run must outlast the measurement, which ends it. Any other option is passed to `simclock run`.
"""

import argparse
import json
import random
import signal
import subprocess
import tempfile
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any

from experiment import SIMCLOCK, Figures, Options, read_progress

EVERY = "--checkpoint-every="


class Run:
    def __init__(self, folder: Path, hosts: int, options: Options) -> None:
        self.folder, self.results = folder, folder / "results"
        subprocess.run([SIMCLOCK, "keygen", folder / "key"], check=True, capture_output=True)
        self.addresses = ["127.0.0.1:0"] * hosts
        self.agents = [self.start_agent(host) for host in range(hosts)]
        (folder / "cluster.json").write_text(json.dumps({"key_file": "key", "hosts": self.addresses}))
        words = ["--cluster", f"{folder}/cluster.json", "--out", str(self.results), "--placement", "spread"]
        self.command = subprocess.Popen(
            [SIMCLOCK, "run", *words, *options], stderr=(folder / "log").open("w"), text=True
        )

    def start_agent(self, host: int) -> "subprocess.Popen[str]":
        words = ["--listen", self.addresses[host], "--data", f"host{host}", "--key-file", "key"]
        agent = subprocess.Popen(
            [SIMCLOCK, "agent", *words], cwd=self.folder, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, text=True
        )
        assert agent.stdout
        self.addresses[host] = agent.stdout.readline().split()[-1]
        return agent

    def now(self, key: str) -> float:
        return ([{key: 0.0}] + read_progress(self.results))[-1][key]

    def document(self, name: str) -> Any:
        return json.loads((self.results / name).read_text())

    def wait_for(self, condition: Callable[[], bool]) -> None:
        while not condition():
            if self.command.poll() is not None:
                raise SystemExit(f"the run has ended:\n{(self.folder / 'log').read_text()[-2000:]}")
            time.sleep(0.02)

    def await_checkpoints(self, count: int) -> None:
        for _ in range(count):
            last = self.now("checkpoint_ns")
            self.wait_for(lambda: self.now("checkpoint_ns") > last)

    def speed_during(self, action: Callable[[], None]) -> float:
        began, clock = time.monotonic(), self.now("virtual_ns")
        action()
        return (self.now("virtual_ns") - clock) / 1e9 / (time.monotonic() - began)


@contextmanager
def running(hosts: int, options: Options) -> Iterator[Run]:
    with tempfile.TemporaryDirectory(prefix="simclock-benchmark-", ignore_cleanup_errors=True) as folder:
        run = Run(Path(folder), hosts, options)
        try:
            yield run
        finally:
            for process in (run.command, *run.agents):
                process.kill()
                process.wait()


def silent(arguments: argparse.Namespace, options: Options) -> Figures:
    """Stops a host once its part of a checkpoint is being copied, when there is most to repeat."""
    with running(arguments.hosts, options) as run:
        run.await_checkpoints(arguments.checkpoints)
        committed, committed_at = run.now("checkpoint_ns"), time.monotonic()

        def is_copying() -> bool:
            files = run.folder.glob("host*/runs/*/checkpoints/*/*")
            new = [file.stem for file in files if int(file.parent.name.split("-")[-1]) > committed]
            return len(set(new)) < len(new)

        time.sleep(0.2)  # The older checkpoint is being removed.
        run.wait_for(is_copying)
        victim = max(host for host, entry in enumerate(run.document("hosts.json")) if entry["guests"])
        run.agents[victim].send_signal(signal.SIGSTOP)
        stopped_at = time.monotonic()
        time.sleep(1)
        clock = run.now("virtual_ns")
        run.wait_for(lambda: run.now("virtual_ns") > clock)
        return {
            "wall time lost, s": time.monotonic() - stopped_at,
            "since the last checkpoint counted, s": stopped_at - committed_at,
            "simulated seconds repeated": (clock - committed) / 1e9,
        }


def churn(arguments: argparse.Namespace, options: Options) -> Figures:
    """Kills a host every 8 s, and starts it again a second later."""
    with running(arguments.hosts, options) as run:

        def kill_in_turn() -> None:
            for host in random.Random(1).choices(range(arguments.hosts), k=arguments.seconds // 8):
                run.agents[host].kill()
                time.sleep(1)
                run.agents[host].wait()
                run.agents[host] = run.start_agent(host)
                time.sleep(7)

        run.await_checkpoints(arguments.checkpoints)
        calm = run.speed_during(lambda: time.sleep(arguments.seconds / 3))
        left = run.speed_during(kill_in_turn) / calm
        return {"speed that is left, %": 100 * left, "slowdown before": 1 / calm, "epochs": run.now("epoch")}


def checkpoints(arguments: argparse.Namespace, options: Options) -> Figures:
    """Times whole turns from one checkpoint to another, and then the same stretch of a run that takes none."""
    turns = 3
    with running(arguments.hosts, options) as run:
        run.await_checkpoints(arguments.checkpoints)
        start = run.now("virtual_ns")
        speed = run.speed_during(lambda: run.await_checkpoints(turns))
        end = run.now("virtual_ns")
    with running(arguments.hosts, [*(word for word in options if not word.startswith(EVERY)), f"{EVERY}24h"]) as run:
        run.wait_for(lambda: run.now("virtual_ns") >= start)
        without = run.speed_during(lambda: run.wait_for(lambda: run.now("virtual_ns") >= end))
    return {
        "cost of checkpoints, %": 100 * (without / speed - 1),
        "from one to the next, s": (end - start) / 1e9 / speed / turns,
        "slowdown without": 1 / without,
    }


def main() -> None:
    measures = {measure.__name__: measure for measure in (silent, churn, checkpoints)}
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawTextHelpFormatter, allow_abbrev=False
    )
    parser.add_argument("measure", choices=measures)
    parser.add_argument("hosts", type=int)
    parser.add_argument("--checkpoints", type=int, default=2, help="that count before the measurement begins")
    parser.add_argument("--seconds", type=int, default=48, help="of churn")
    parser.add_argument("--checkpoint-every")
    arguments, options = parser.parse_known_args()
    options += [EVERY + arguments.checkpoint_every] if arguments.checkpoint_every else []
    figures = measures[arguments.measure](arguments, options)
    print("; ".join(f"{name}: {value:.3g}" for name, value in figures.items()))


if __name__ == "__main__":
    main()
