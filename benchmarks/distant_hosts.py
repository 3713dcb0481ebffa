#!/usr/bin/python3
"""Spreads a run over agents on this machine that seem to be machines of their own, a given round trip apart.

Each gets an equal part of the cores. It needs root, and build/bin/delay-line. Words after -- go to `simclock run`.
"""

import argparse
import json
import os
import subprocess
import tempfile
import time
from contextlib import ExitStack, suppress
from pathlib import Path

from experiment import SIMCLOCK

FIRST_PORT = 21_000
PHASES = 12


def start_agent(simclock: Path, folder: Path, host: int, port: int, cores: list[int]) -> subprocess.Popen[bytes]:
    (folder / f"id{host}").write_text(f"{host + 1:032x}\n")
    script = f"""hostname host{host}; mount -t tmpfs none /dev/shm
        [ ! -e /etc/machine-id ] || mount --bind id{host} /etc/machine-id
        exec taskset --cpu-list {",".join(map(str, cores))} "$0" agent --listen 127.0.0.1:{port} --data host{host} \
            --key-file key"""
    words = ["unshare", "--mount", "--uts", "sh", "-ec", script, str(simclock)]
    return subprocess.Popen(words, cwd=folder, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)


def report(results: Path) -> None:
    rows = [json.loads(line) for line in (results / "progress.jsonl").read_text().split("\n")[:-1]]
    marks = [*rows[: -1 : len(rows) // PHASES + 1], rows[-1]]
    for before, row in zip(marks, marks[1:]):
        wall, virtual = row["wall_seconds"] - before["wall_seconds"], (row["virtual_ns"] - before["virtual_ns"]) / 1e9
        print(
            f"{row['wall_seconds']:4.0f} s: at {row['virtual_ns'] / 1e9:.2f} s, {row['packets']} packets,",
            f"slowdown {wall / max(virtual, 1e-6):.1f}",
        )
    summary = json.loads((results / "summary.json").read_text())
    print(f"{summary['status']} in epoch {rows[-1]['epoch']}, {summary['messages_between_hosts']} messages")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--hosts", type=int, default=8)
    parser.add_argument("--round-trip", type=int, default=2000, help="in microseconds")
    parser.add_argument("--limit", type=float, help="wall seconds after which the run is ended")
    parser.add_argument("--simclock", type=Path, default=SIMCLOCK)
    parser.add_argument("words", nargs="+")
    options = parser.parse_args()
    simclock, cores = options.simclock.resolve(), sorted(os.sched_getaffinity(0))
    first_port = FIRST_PORT + os.getpid() % 40 * 250

    with ExitStack() as stack:

        def keep(process: subprocess.Popen[bytes]) -> subprocess.Popen[bytes]:
            stack.enter_context(process)
            stack.callback(process.terminate)
            return process

        folder = Path(stack.enter_context(tempfile.TemporaryDirectory(ignore_cleanup_errors=True)))
        subprocess.run([simclock, "keygen", folder / "key"], check=True, stdout=subprocess.DEVNULL)
        hosts = []
        for host in range(options.hosts):
            port, each = first_port + 2 * host, max(len(cores) // options.hosts, 1)
            keep(start_agent(simclock, folder, host, port, cores[host * each % len(cores) :][:each]))
            line = [Path(SIMCLOCK).with_name("delay-line"), options.round_trip // 2, port + 1, port]
            keep(subprocess.Popen(list(map(str, line))))
            hosts.append({"address": f"127.0.0.1:{port + 1}"})
        (folder / "cluster.json").write_text(json.dumps({"key_file": "key", "hosts": hosts}))
        time.sleep(1)
        flags = ["--cluster", f"{folder}/cluster.json", "--placement", "spread", "--out", f"{folder}/results"]
        with (folder / "log").open("w") as log:
            run = keep(subprocess.Popen([simclock, "run", *options.words, *flags], stdout=log, stderr=log))
        with suppress(subprocess.TimeoutExpired):
            if run.wait(options.limit) != 0:
                print((folder / "log").read_text()[-600:])
        report(folder / "results")


if __name__ == "__main__":
    main()
