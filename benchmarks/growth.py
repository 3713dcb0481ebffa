#!/usr/bin/env python3
"""How memory and time grow with the guests, messages with the hosts of a flat network, planning with the cells, and
saving a final file with its names."""

import argparse
import json
import os
import re
import subprocess
import tempfile
import time
from contextlib import suppress
from pathlib import Path

from experiment import ROOT, SIMCLOCK, Figures, Options, children_cpu_seconds, experiment, setting
from memory import children_of

LIGHT = "../benchmarks/scale/light.yaml"


def bytes_below(pid: int) -> int:
    """Of all the processes below this one, with their page tables. A shared page counts once."""
    total = 0
    for child in children_of(pid):
        text = Path(f"/proc/{child}/smaps_rollup").read_text() + Path(f"/proc/{child}/status").read_text()
        total += 1024 * sum(map(int, re.findall(r"(?:Pss_Anon|Pss_Shmem|VmPTE):\s*(\d+)", text))) + bytes_below(child)
    return total


def guests(count: int, flags: Options) -> Figures:
    samples: list[int] = []

    def sample(_: Path) -> None:
        while not os.waitid(os.P_ALL, 0, os.WEXITED | os.WNOHANG | os.WNOWAIT):
            with suppress(OSError):  # A process has ended.
                samples.append(bytes_below(os.getpid()))
            time.sleep(count / 20_000)

    with experiment(LIGHT, [*setting(f"vars.guests={count}"), "--cores", "8", *flags], sample) as run:
        return {
            "MB a guest": max(samples) / count / 1e6,
            "CPU ms a guest": run.cpu_seconds / count * 1e3,
            "slowdown": run.rate("wall_seconds", 0.5, 1.5),
            "wall seconds": run.wall_seconds,
        }


def hosts(count: int, flags: Options) -> Figures:
    flat = setting("vars.guests=1280", "vars.per_site=10", "vars.hubs=1", "vars.reach=2ms")
    with experiment(LIGHT, [*flat, "--hosts", str(count), "--cores", "1", "--host-timeout", "60s", *flags]) as run:
        return {
            "packets": run.summary["packets"]["sent"],
            "messages": run.summary["messages_between_hosts"],
            "CPU seconds": run.cpu_seconds,
            "slowdown": run.rate("wall_seconds", 0.5, 1.5),
        }


def cells(count: int, flags: Options) -> Figures:
    before = children_cpu_seconds()
    options = [*setting(f"vars.cells={count}"), "--hosts", str(8 * count), "--cores", "4", *flags]
    subprocess.run(
        [SIMCLOCK, "check", ROOT / "examples/corvid/ten-cells.yaml", *options], check=True, capture_output=True
    )
    return {"CPU seconds to plan": children_cpu_seconds() - before}


def names(count: int, flags: Options) -> Figures:
    figures = {}
    for kind, megabytes in ("process", 64), ("vm", 1):
        script = (
            f"import os; open('0', 'wb').write(os.urandom({megabytes} << 20)); "
            f"[os.link('0', str(name)) for name in range(1, {count})]"
        )
        guest = {"kind": kind, "cpu": "free", "keep": "none", "run": ["python3", "-c", script]}
        with tempfile.NamedTemporaryFile("w", suffix=".yaml") as scenario:
            print(json.dumps({"duration": "1h", "guests": {"linker": guest}}), file=scenario, flush=True)
            with experiment(scenario.name, ["--cores", "1", *flags]) as run:
                figures[f"CPU seconds of a {kind} guest"] = run.cpu_seconds
    return figures


def main() -> None:
    measures = {
        "guests": (guests, [3000, 10_000, 30_000]),
        "hosts": (hosts, [8, 32, 128]),
        "cells": (cells, [1, 3, 10]),
        "names": (names, [1, 2000, 20_000]),
    }
    parser = argparse.ArgumentParser(description=__doc__, epilog="Other flags are passed to simclock.")
    parser.add_argument("what", choices=measures)
    parser.add_argument("counts", type=int, nargs="*")
    options, flags = parser.parse_known_args()
    measure, usual_counts = measures[options.what]
    for count in options.counts or usual_counts:
        figures = ", ".join(f"{name} {value:.4g}" for name, value in measure(count, flags).items())
        print(f"{count} {options.what}: {figures}", flush=True)


if __name__ == "__main__":
    main()
