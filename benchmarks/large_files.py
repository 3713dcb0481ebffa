#!/usr/bin/python3
"""What large files cost a run on two local hosts: wall and CPU seconds, the largest process, and disk at the end;
and how long checkpoints and a restore of a guest's live file take."""

import argparse
import json
import os
import signal
import subprocess
import tempfile
import time
from pathlib import Path

from experiment import read_progress

CHECKPOINTS = 6
MB = 1_000_000


def write_random(file: Path, megabytes: int) -> None:
    with file.open("wb") as output:
        for _ in range(megabytes):
            output.write(os.urandom(MB))


def measure(simclock: Path, megabytes: int, guests: int, script: str) -> str:
    with tempfile.TemporaryDirectory() as name:
        folder = Path(name)
        write_random(folder / "data", megabytes)
        guest = {"count": guests, "files": ["data"], "run": ["sh", "-c", script]}
        (folder / "scenario.yaml").write_text(json.dumps({"duration": "1h", "guests": {"a": guest}}))
        command = [str(simclock), "run", "scenario.yaml", "--out", "out", "--hosts", "2", "--cores", "2"]
        began = time.monotonic()
        run = subprocess.Popen(command, cwd=folder, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
        _, status, usage = os.wait4(run.pid, 0)
        wall = time.monotonic() - began
        if status != 0:
            return "failed"
        blocks = {file.lstat().st_ino: file.lstat().st_blocks for file in (folder / "out").rglob("*")}
        cpu = usage.ru_utime + usage.ru_stime
        return f"{wall:.1f} | {cpu:.1f} | {usage.ru_maxrss * 1024 / MB:.0f} | {sum(blocks.values()) * 512 / MB:.0f}"


def await_more(run: subprocess.Popen[bytes], out: Path, key: str) -> None:
    """Until this figure of the run's progress has grown."""

    def latest() -> float:
        return max([0.0, *(line[key] for line in read_progress(out))])

    before = latest()
    while latest() == before and run.poll() is None:
        time.sleep(0.01)


def time_checkpoints(simclock: Path, megabytes: int) -> str:
    script = f"head -c {megabytes}MB /dev/urandom >own; echo ready; while sleep 0.1; do echo line >>own; done"
    with tempfile.TemporaryDirectory() as name:
        scenario, out = Path(name, "scenario.yaml"), Path(name, "out")
        scenario.write_text(json.dumps({"duration": "1000h", "guests": {"a": {"run": ["sh", "-c", script]}}}))
        words = ["--hosts", "2", "--cores", "1", "--checkpoint-every", "100ms", "--host-timeout", "60s"]
        run = subprocess.Popen(
            [simclock, "run", scenario, "--out", out, *words], stderr=subprocess.DEVNULL, stdout=subprocess.DEVNULL
        )
        while run.poll() is None and not any(file.stat().st_size for file in out.glob("guests/*/stdout")):
            time.sleep(0.01)
        marks = []
        for _ in range(CHECKPOINTS + 2):
            await_more(run, out, "checkpoint_ns")
            marks.append(time.monotonic())
        run.send_signal(signal.SIGINT)
        run.wait()
        began = time.monotonic()
        run = subprocess.Popen([simclock, "resume", out], stderr=subprocess.DEVNULL, stdout=subprocess.DEVNULL)
        await_more(run, out, "saved_until_ns")
        restored = time.monotonic() - began
        run.send_signal(signal.SIGINT)
        run.wait()
    return f"{(marks[-1] - marks[1]) / CHECKPOINTS:.2f} s between checkpoints, {restored:.1f} s to resume and save more"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("only", nargs="?", default="", help="run only the cases whose names hold this")
    parser.add_argument("--megabytes", type=int, default=500, help="of the large file")
    parser.add_argument("--simclock", type=Path, default=Path(__file__).parent / "../build/bin/simclock")
    arguments = parser.parse_args()
    large = arguments.megabytes
    cases = {
        f"send {large} MB, read and remove it": (large, 1, "cat data >/dev/null; rm data"),
        f"send {large} MB, and leave it": (large, 1, "true"),
        "600 guests leave 2 MB unchanged": (2, 600, "true"),
        "200 guests write the same 2 MB": (2, 200, "tr a b <data >made; rm data"),
    }
    print("| Case | Wall s | CPU s | Largest process, MB | Disk, MB |\n" + "| --- " * 5 + "|")
    for name, case in cases.items():
        if arguments.only in name:
            print(f"| {name} | {measure(arguments.simclock.resolve(), *case)} |", flush=True)
    if arguments.only in "checkpoints":
        print(f"A live file of {large} MB: {time_checkpoints(arguments.simclock.resolve(), large)}")


if __name__ == "__main__":
    main()
