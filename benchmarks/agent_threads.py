#!/usr/bin/python3
"""The most threads and sockets that an agent has while a run recovers from a killed one.

Usage: benchmarks/agent_threads.py SIMCLOCK HOSTS...

Each host has four idle guests at a router of its own, and the routers form a line. It samples, so it can miss a short
peak. `AgentCounts` in tests/schedules has exact counts.
"""

import contextlib
import json
import os
import signal
import subprocess
import sys
import tempfile
import time
from pathlib import Path


def scenario(hosts: int) -> dict[str, object]:
    routers = [f"r{index}" for index in range(hosts)]
    links = [{"between": pair, "latency": "5ms"} for pair in zip(routers, routers[1:])]
    guests = {f"{at}g": {"at": at, "count": 4, "run": ["sh", "-c", "while sleep 1; do :; done"]} for at in routers}
    return {"duration": "24h", "network": {"routers": routers, "links": links}, "guests": guests}


def counts(pid: int) -> tuple[int, int]:
    sockets = 0
    for descriptor in Path(f"/proc/{pid}/fd").iterdir():
        with contextlib.suppress(FileNotFoundError):
            sockets += os.readlink(descriptor).startswith("socket:")
    return len(os.listdir(f"/proc/{pid}/task")), sockets


def checkpoint_of(results: Path, epoch: int) -> int:
    """0 unless the run has reached that epoch."""
    summary = json.loads((results / "summary.json").read_text())
    return int(summary["checkpoint_ns"]) if summary["epoch"] >= epoch else 0


def measure(simclock: str, hosts: int, folder: Path) -> None:
    results = folder / "results"
    (folder / "line.yaml").write_text(json.dumps(scenario(hosts)))
    flags = ["--hosts", str(hosts), "--cores", "1", "--placement", "spread", "--checkpoint-every", "1s"]
    run = subprocess.Popen(
        [simclock, "run", "line.yaml", "--out", "results", *flags],
        cwd=folder,
        stdout=subprocess.DEVNULL,
        stderr=subprocess.DEVNULL,
    )
    try:
        while run.poll() is None and not ((results / "hosts.json").exists() and checkpoint_of(results, 1)):
            time.sleep(0.05)
        agents = [host["pid"] for host in json.loads((results / "hosts.json").read_text())]
        before = checkpoint_of(results, 1)
        os.kill(agents.pop(1), signal.SIGKILL)
        samples = []
        while checkpoint_of(results, 2) <= before:
            samples += [counts(agent) for agent in agents]
            time.sleep(0.005)
        threads, sockets = map(max, zip(*samples))
        print(f"{hosts} hosts: {threads} threads, {sockets} sockets", flush=True)
    finally:
        run.terminate()
        run.wait()


if __name__ == "__main__":
    for count in sys.argv[2:]:
        with tempfile.TemporaryDirectory() as scratch:
            measure(os.path.abspath(sys.argv[1]), int(count), Path(scratch))
