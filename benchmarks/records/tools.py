#!/usr/bin/python3
"""tools.py DIR...: wall and CPU seconds of the commands that read each results folder, as the median of three."""

import argparse
import json
import resource
import statistics
import subprocess
import time
from pathlib import Path


def time_once(command: list[str]) -> tuple[float, float]:
    wall, before = time.monotonic(), resource.getrusage(resource.RUSAGE_CHILDREN)
    subprocess.run(command, stdout=subprocess.DEVNULL, check=True)
    after = resource.getrusage(resource.RUSAGE_CHILDREN)
    return time.monotonic() - wall, after.ru_utime + after.ru_stime - before.ru_utime - before.ru_stime


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folders", nargs="+", type=Path)
    parser.add_argument("--simclock", default=Path(__file__).resolve().parents[2] / "build/bin/simclock")
    options = parser.parse_args()
    for folder in options.folders:
        guest = json.loads((folder / "records/run.json").read_text())["guests"][-1]["name"]
        for name, *rest in ["verify"], ["report"], ["logs"], ["logs", guest]:
            times = [time_once([str(options.simclock), name, str(folder), *rest]) for _ in range(3)]
            wall, cpu = (statistics.median(each) for each in zip(*times))
            print(f"{folder} {' '.join([name, *rest]):20} {wall:7.2f} s {cpu:7.2f} CPU s", flush=True)


if __name__ == "__main__":
    main()
