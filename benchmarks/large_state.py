#!/usr/bin/env python3
"""What a guest's large state costs on two local hosts, for each way of holding it: the time for which checkpoints stop
the clock, the time to restore, the disk that checkpoints take, and the host's memory. It works in the current folder."""

import argparse
import contextlib
import json
import os
import signal
import subprocess
import tempfile
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

from experiment import ROOT, SIMCLOCK, Figures, read_progress

KINDS = ["heap", "child", "forked", "shared", "mapped", "file"]
# The share of the pages that changes before each checkpoint. Those without a name let the last phase's effects pass.
PHASES: list[tuple[str, list[float]]] = [
    ("first", [1.0]),
    ("", [0] * 2),
    ("unchanged", [0] * 10),
    ("1% changed", [0.01] * 5),
    ("all changed", [1.0] * 3),
]
STEP = 10**8
# So that each step fits in its 100 ms.
QUICK_DISK = {"latency": "1ns", "iops": 10**9, "bandwidth": "1000GBps"}


class Trial:
    def __init__(self, simclock: Path, folder: Path) -> None:
        self.simclock, self.gate, self.results = simclock, folder / "gate", folder / "results"
        self.steps = self.peak_disk = 0

    def start(self, *words: str | Path) -> None:
        command = [self.simclock, *words, "--checkpoint-every", "50ms", "--host-timeout", "60s"]
        environment = os.environ | {"SIMCLOCK_GATE": str(self.gate)}
        self.run = subprocess.Popen(command, env=environment, stdout=subprocess.DEVNULL, stderr=subprocess.PIPE)

    def progress(self) -> list[Any]:
        return read_progress(self.results)

    def wait_for(self, condition: Callable[[Any], bool]) -> None:
        seen = len(self.progress())
        while not any(map(condition, self.progress()[seen:])):
            if self.run.poll() is not None:
                raise RuntimeError("the run has ended")
            with contextlib.suppress(OSError):  # Pruned while we looked.
                files = self.results.glob("agents/*/runs/*/checkpoints/*/*")
                self.peak_disk = max(self.peak_disk, sum(file.stat().st_blocks * 512 for file in files))
            time.sleep(0.02)

    def allow_step(self) -> None:
        self.steps += 1
        self.gate.with_suffix(".new").write_text(str(self.steps * STEP))
        self.gate.with_suffix(".new").rename(self.gate)

    def await_checkpoint(self) -> None:
        self.wait_for(lambda line: bool(line["checkpoint_ns"] == self.steps * STEP))

    def seconds_still(self) -> float:
        self.wait_for(lambda line: "wall_time" in line)
        spans = [line["wall_time"]["by_cause"] for line in self.progress() if "wall_time" in line]
        return float(sum(span.get("checkpoints", 0) for span in spans))


def prepare(folder: Path, kind: str, mebibytes: int, shares: list[float], **keys: str) -> Path:
    program, scenario = folder / "large_state", folder / "scenario.json"
    subprocess.run(
        ["cc", "-O2", "-D_GNU_SOURCE", "-o", program, ROOT / "benchmarks/scenarios/large_state.c"], check=True
    )
    command = f"{program} {kind} {mebibytes} {' '.join(map(str, shares))}"
    guest = {
        "run": ["sh", "-c", f"{command} && true"] if kind == "child" else command,
        "cpu": "free",
        "disk": QUICK_DISK,
    }
    scenario.write_text(json.dumps({"duration": "1h", "guests": {"holder": guest | keys}}))
    return scenario


def measure_checkpoints(simclock: Path, folder: Path, kind: str, mebibytes: int) -> Figures:
    scenario = prepare(folder, kind, mebibytes, [share for _, shares in PHASES for share in shares] + [0])
    size, figures = mebibytes << 20, {}
    trial = Trial(simclock, folder)
    trial.allow_step()
    trial.start("run", scenario, "--hosts", "2", "--cores", "1", "--out", trial.results)
    try:
        still = 0.0
        for name, shares in PHASES:
            for _ in shares:
                if name != "first":
                    trial.allow_step()
                trial.await_checkpoint()
            before, still = still, trial.seconds_still()
            if name:
                figures[f"{name}, s/GB"] = (still - before) / len(shares) / size * 1e9
            if name.endswith(" changed"):
                figures[f"{name}, peak disk / state"] = trial.peak_disk / size
        trial.run.send_signal(signal.SIGINT)
        trial.run.wait()
        trial.allow_step()
        began = time.monotonic()
        trial.start("resume", trial.results)
        trial.wait_for(lambda line: bool(line["virtual_ns"] == trial.steps * STEP))
        figures["resume, s/GB"] = (time.monotonic() - began) / size * 1e9
    finally:
        trial.gate.unlink()
        said = trial.run.communicate()[1]
        if trial.run.returncode != 0:
            raise RuntimeError(said.decode())
    return figures


def measure_memory(simclock: Path, folder: Path, kind: str, mebibytes: int) -> Figures:
    scenario = prepare(folder, kind, mebibytes, [1, 0.01], memory="1GiB")
    began = time.monotonic()
    command: list[str | Path] = [simclock, "run", scenario, "--out", folder / "results"]
    subprocess.run(command, check=True, capture_output=True)
    [host] = json.loads((folder / "results/usage.json").read_text())["hosts"]
    return {"peak memory, GB": host["peak_memory_bytes"] / 1e9, "wall s": time.monotonic() - began}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--simclock", type=Path, default=SIMCLOCK)
    parser.add_argument("--mebibytes", type=int, default=1024)
    parser.add_argument("--kinds", nargs="+", choices=KINDS, default=KINDS)
    parser.add_argument("--memory", action="store_true", help="measure only the host's memory, with `memory: 1GiB`")
    options = parser.parse_args()
    measure = measure_memory if options.memory else measure_checkpoints
    for kind in options.kinds:
        with tempfile.TemporaryDirectory(dir=".") as folder:
            figures = measure(options.simclock, Path(folder).resolve(), kind, options.mebibytes)
        print(f"{kind}:", "; ".join(f"{name} {value:.3g}" for name, value in figures.items()), flush=True)


if __name__ == "__main__":
    main()
