"""Runs one experiment and reads its figures from the results folder."""

import bisect
import json
import os
import resource
import shutil
import subprocess
import tempfile
import time
from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path
from typing import Any

ROOT = Path(__file__).resolve().parent.parent
SIMCLOCK = Path(os.environ.get("SIMCLOCK", ROOT / "build/bin/simclock"))
# Where the Corvid scenarios' loaded phase begins, in virtual seconds.
LOADED_FROM = 2

Figures = dict[str, float]
Options = list[str]


def setting(*assignments: str) -> Options:
    return [word for assignment in assignments for word in ("--set", assignment)]


def read_progress(folder: Path) -> list[dict[str, float]]:
    path = folder / "progress.jsonl"
    lines = path.read_text().splitlines(keepends=True) if path.exists() else []
    return [json.loads(line) for line in lines if line.endswith("\n")]


@dataclass
class Results:
    folder: Path
    wall_seconds: float
    cpu_seconds: float

    def __post_init__(self) -> None:
        self.summary: dict[str, Any] = json.loads((self.folder / "summary.json").read_text())
        self.progress = read_progress(self.folder)

    def at(self, virtual_seconds: float, key: str) -> float:
        """The value of a key of progress.jsonl when the run reached this virtual time."""
        wanted = virtual_seconds * 1e9
        index = bisect.bisect_left(self.progress, wanted, key=lambda line: line["virtual_ns"])
        before, after = self.progress[max(index - 1, 0)], self.progress[index]
        span = after["virtual_ns"] - before["virtual_ns"]
        share = (wanted - before["virtual_ns"]) / span if span else 1
        return before[key] + share * (after[key] - before[key])

    def rate(self, key: str, start: float, end: float) -> float:
        """The growth of a key in each simulated second. That of wall_seconds is the slowdown."""
        return (self.at(end, key) - self.at(start, key)) / (end - start)

    def record_bytes(self) -> int:
        return sum(path.stat().st_size for path in (self.folder / "records").rglob("*") if path.is_file())

    def time_command(self, command: str, *options: str) -> float:
        began = time.monotonic()
        subprocess.run([SIMCLOCK, command, self.folder, *options], check=True, stdout=subprocess.DEVNULL)
        return time.monotonic() - began


def children_cpu_seconds() -> float:
    usage = resource.getrusage(resource.RUSAGE_CHILDREN)
    return usage.ru_utime + usage.ru_stime


@contextmanager
def experiment(
    scenario: str, options: Sequence[str], meanwhile: Callable[[Path], None] | None = None
) -> Iterator[Results]:
    """Runs examples/SCENARIO. A run has no figures if it fails, delivers a packet late, or recovers without a fault."""
    scratch = Path(tempfile.mkdtemp(prefix="simclock-benchmark-"))
    folder = scratch / "results"
    try:
        cpu_before, began = children_cpu_seconds(), time.monotonic()
        command = [str(SIMCLOCK), "run", str(ROOT / "examples" / scenario), "--out", str(folder), *options]
        with (scratch / "log").open("w+") as log, subprocess.Popen(command, stdout=log, stderr=log) as process:
            if meanwhile:
                meanwhile(folder)
            if process.wait() != 0:
                log.seek(0)
                raise SystemExit(f"{' '.join(command)} failed:\n{log.read()[-2000:]}")
        results = Results(folder, time.monotonic() - began, children_cpu_seconds() - cpu_before)
        if "--window" not in options and results.summary["lateness_ns"]["max"] != 0:
            raise SystemExit(f"{' '.join(command)} delivered a packet late")
        causes = [recovery["cause"] for recovery in results.summary["recoveries"]]
        if causes and (meanwhile is None or any("internal error" in cause for cause in causes)):
            raise SystemExit(f"{' '.join(command)} recovered although no fault explains that: {causes}")
        yield results
    finally:
        shutil.rmtree(scratch)
