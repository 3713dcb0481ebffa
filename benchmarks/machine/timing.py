"""What the benchmarks in this folder share. They time CPU use on one core, and need `tools/build --tests`."""

import argparse
import os
import resource
import subprocess
import tempfile
from pathlib import Path

Command = list[str]


def start(description: str | None) -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=description)
    parser.add_argument("only", nargs="?", default="", help="time only the rows whose names hold this")
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--programs", type=Path, default=Path(__file__).parent / "../../build/bin")
    arguments = parser.parse_args()
    arguments.programs = arguments.programs.resolve()
    os.sched_setaffinity(0, {max(os.sched_getaffinity(0))})
    _, most_descriptors = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (most_descriptors, most_descriptors))
    return arguments


def cpu_seconds(command: Command) -> float:
    """Runs the command in an empty folder that any user may write to."""
    with tempfile.TemporaryDirectory() as folder:
        os.chmod(folder, 0o777)
        before = resource.getrusage(resource.RUSAGE_CHILDREN)
        subprocess.run(command, check=True, cwd=folder, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
        after = resource.getrusage(resource.RUSAGE_CHILDREN)
    return after.ru_utime + after.ru_stime - before.ru_utime - before.ru_stime
