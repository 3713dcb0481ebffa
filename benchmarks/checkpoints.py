#!/usr/bin/env python3
"""What checkpoints cost a guest with a large heap that cannot be compressed: bytes written, disk held and CPU time."""

import argparse
import contextlib
import json
import os
import signal
import subprocess
import tempfile
import time
from pathlib import Path

from experiment import SIMCLOCK, Figures, read_progress

# It changes the same share of its pages, scattered over the heap, between any two checkpoints.
GUEST = """
import mmap, random, sys, time
size, share = int(sys.argv[1]), float(sys.argv[2])
heap, pages = mmap.mmap(-1, size, mmap.MAP_PRIVATE), size // 4096
for at in range(0, size, 1 << 20):
    heap[at : at + (1 << 20)] = random.randbytes(1 << 20)
chosen = random.sample(range(pages), int(pages * share))
for turn in range(10**9):
    for page in chosen:
        heap[page * 4096 : page * 4096 + 8] = turn.to_bytes(8, "little")
    time.sleep(0.05)
"""


def read_if_there(file: Path) -> str:
    with contextlib.suppress(OSError):
        return file.read_text()
    return ""


def sizes(folder: Path) -> dict[Path, int]:
    found = {}
    with contextlib.suppress(OSError):  # Pruned while we looked.
        for file in folder.glob("agents/*/runs/*/checkpoints/*/*"):
            found[file.with_suffix("")] = file.stat().st_size
    return found


def cpu_seconds(pid: int) -> float:
    """Of the process and all below it."""
    ticks = sum(map(int, Path(f"/proc/{pid}/stat").read_text().rsplit(")")[-1].split()[11:13]))
    below = [
        int(child) for file in Path(f"/proc/{pid}/task").glob("*/children") for child in read_if_there(file).split()
    ]
    return ticks / os.sysconf("SC_CLK_TCK") + sum(map(cpu_seconds, below))


def measure(simclock: Path, heap: int, share: float, count: int, cpu: str) -> Figures:
    with tempfile.TemporaryDirectory(dir=".") as scratch:
        folder, scenario = Path(scratch, "results"), Path(scratch, "scenario.json")
        program = ["/usr/bin/python3", "-c", GUEST, str(heap), str(share)]
        scenario.write_text(json.dumps({"duration": "1000h", "guests": {"holder": {"run": program, "cpu": cpu}}}))
        words = ["--hosts", "2", "--cores", "1", "--checkpoint-every", "200ms", "--host-timeout", "60s"]
        run = subprocess.Popen([simclock, "run", scenario, *words, "--out", folder], stderr=subprocess.DEVNULL)
        seen: dict[Path, int] = {}
        marks: list[tuple[float, int, float]] = []
        peak = 0
        while len(marks) <= count + 2 and run.poll() is None:
            now = sizes(folder)
            seen |= now
            peak = max(peak, sum(now.values()))
            instant = ([{"checkpoint_ns": 0.0}] + read_progress(folder))[-1]["checkpoint_ns"]
            if sum(now.values()) > heap and (not marks or instant > marks[-1][0]):
                marks.append((instant, sum(seen.values()), cpu_seconds(run.pid)))
            time.sleep(0.01)
        run.send_signal(signal.SIGKILL)
        run.wait()
        time.sleep(1)
    return {
        "MB written a checkpoint, each copy": (marks[-1][1] - marks[2][1]) / count / 2e6,
        "peak disk / heap": peak / heap,
        "CPU seconds a checkpoint, with the 0.1 s or more between": (marks[-1][2] - marks[2][2]) / count,
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--simclock", type=Path, default=SIMCLOCK)
    parser.add_argument("--megabytes", type=int, default=1200)
    parser.add_argument("--checkpoints", type=int, default=8)
    parser.add_argument("--cpu", default="free", help="release 0.2.0 calls it modelled")
    options = parser.parse_args()
    for share in (0, 0.01, 0.1):
        figures = measure(options.simclock, options.megabytes << 20, share, options.checkpoints, options.cpu)
        print(f"{share:.0%} changes:", ", ".join(f"{name} {value:.3g}" for name, value in figures.items()), flush=True)


if __name__ == "__main__":
    main()
