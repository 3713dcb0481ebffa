#!/usr/bin/python3
"""Runs each program of compatibility.yaml that is installed, checks its answers, and prints its time and memory."""

import argparse
import json
import os
import re
import statistics
import subprocess
import tempfile
import threading
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import yaml  # type: ignore[import]
from experiment import experiment
from memory import children_of

Program = dict[str, Any]

SAMPLE_SECONDS = 0.05
ONE_CORE = ["--cores", "1"]
THREE_HOSTS = ["--hosts", "3", "--cores", "1", "--checkpoint-every", "2s"]


def is_installed(packages: list[str]) -> bool:
    return not packages or subprocess.run(["dpkg", "-s", *packages], capture_output=True).returncode == 0


def kilobytes_below(pid: int) -> int:
    """The proportional set size of a process's descendants."""
    total = 0
    with suppress(OSError):
        for child in children_of(pid):
            with suppress(OSError):
                total += sum(map(int, re.findall(r"\nPss: +(\d+)", Path(f"/proc/{child}/smaps_rollup").read_text())))
            total += kilobytes_below(child)
    return total


class PeakMemory(threading.Thread):
    def __init__(self) -> None:
        super().__init__(daemon=True)
        self.kilobytes = 0
        self.done = threading.Event()

    def run(self) -> None:
        while not self.done.wait(SAMPLE_SECONDS):
            self.kilobytes = max(self.kilobytes, kilobytes_below(os.getpid()))


@dataclass
class Measurement:
    digest: str
    virtual_seconds: float
    wall_seconds: float
    cpu_seconds: float
    megabytes: float


def scenario_of(program: Program) -> dict[str, Any]:
    def guest(script: str, **settings: str) -> dict[str, Any]:
        return {"run": [{"command": ["bash", "-c", script]}], "user": program.get("user", "guest"), **settings}

    client = "set -e -o pipefail\n" + program["client"]
    if "server" not in program:
        return {"duration": "10min", "guests": {"cli": guest(client)}}
    server = guest(program["server"], expect="running")
    return {"duration": "10min", "guests": {"srv": server, "cli": guest(client, start=program.get("start", "1s"))}}


def measure(program: Program, options: list[str]) -> Measurement:
    with tempfile.NamedTemporaryFile("w", suffix=".json") as file:
        if "example" not in program:
            print(json.dumps(scenario_of(program)), file=file, flush=True)
        memory = PeakMemory()
        memory.start()
        with experiment(program.get("example", file.name), options) as results:
            memory.done.set()
            if "prints" in program:
                printed = (results.folder / "guests/cli/stdout").read_text()
                if not re.search(program["prints"], printed):
                    raise SystemExit(f"expected {program['prints']!r}, but the client printed:\n{printed}")
            summary = results.summary
    return Measurement(
        summary["digest"],
        summary["virtual_seconds"],
        results.wall_seconds,
        results.cpu_seconds,
        memory.kilobytes / 1024,
    )


def table_row(name: str, program: Program, runs: int, three_hosts: bool) -> str:
    timed = [measure(program, ONE_CORE) for _ in range(runs)]
    spread = [measure(program, THREE_HOSTS)] if three_hosts else []
    if len({run.digest for run in timed + spread}) != 1:
        raise SystemExit(f"{name}: the digests differ")
    virtual, wall = timed[0].virtual_seconds, statistics.median(run.wall_seconds for run in timed)
    cpu = statistics.median(run.cpu_seconds for run in timed)
    memory = max(run.megabytes for run in timed)
    return f"| {name} | {virtual:.1f} | {wall:.2f} | {wall / virtual:.2g} | {cpu:.2f} | {memory:.0f} |"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("words", nargs="*", help="only the programs whose names hold one of these")
    parser.add_argument("--runs", type=int, default=3)
    # Gains a check that the hosts change no digest. It is off because it adds a run for each program, at a cost that
    # was not measured. Turn it on before a release. See journal/decisions/kernel/unseen-programs.md.
    parser.add_argument("--three-hosts", action="store_true", help="also expect the same digest from three hosts")
    arguments = parser.parse_args()
    programs: dict[str, Program] = yaml.safe_load(Path(__file__).with_suffix(".yaml").read_text())
    print("| Program | Simulated s | Wall s | Slowdown | CPU s | Peak MiB |\n| --- | --- | --- | --- | --- | --- |")
    for name, program in programs.items():
        if arguments.words and not any(word.lower() in name.lower() for word in arguments.words):
            continue
        if is_installed(program.get("needs", [])):
            print(table_row(name, program, arguments.runs, arguments.three_hosts), flush=True)
        else:
            print(f"| {name} | needs {' '.join(program['needs'])} | | | | |")


if __name__ == "__main__":
    main()
