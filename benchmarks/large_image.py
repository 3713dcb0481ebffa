#!/usr/bin/python3
"""What an image costs a run of many guests: wall and CPU seconds with an empty cache, and then with the image in it.
It needs busybox-static, umoci and skopeo, and four times the image's size on the disk."""

import argparse
import json
import os
import resource
import shutil
import subprocess
import tempfile
import time
from pathlib import Path

MB = 1_000_000


def make_image(folder: Path, megabytes: int) -> None:
    """Twenty files to a megabyte, which compress to about half."""
    root = folder / "root"
    (root / "bin").mkdir(parents=True)
    shutil.copy("/usr/bin/busybox", root / "bin/sh")
    for number in range(megabytes):
        (root / f"data/{number}").mkdir(parents=True)
        for name in range(20):
            (root / f"data/{number}/{name}").write_text(os.urandom(MB // 40).hex())
    for command in [
        "umoci init --layout layout",
        "umoci new --image layout:latest",
        "umoci insert --rootless --image layout:latest root /",
        "rm -r root",
        "skopeo --insecure-policy --tmpdir . copy --quiet oci:layout:latest docker-archive:saved.tar",
    ]:
        subprocess.run(command.split(), cwd=folder, check=True)


def cpu_seconds() -> float:
    usage = resource.getrusage(resource.RUSAGE_CHILDREN)
    return usage.ru_utime + usage.ru_stime


def measure(simclock: Path, folder: Path, image: str, guests: int) -> str:
    guest = {"count": guests, "image": image, "run": ["sh", "-c", "read -n 9 line < /data/0/{{index % 20}}"]}
    (folder / "s.yaml").write_text(json.dumps({"duration": "1s", "guests": {"g": guest}}))
    environment = dict(os.environ, XDG_CACHE_HOME=str(folder / "cache"))
    figures = []
    for which in ["first", "next"]:
        wall, cpu = time.monotonic(), cpu_seconds()
        command = [str(simclock), "run", "s.yaml", "--cores", "4", "--out", "out"]
        subprocess.run(command, cwd=folder, env=environment, check=True, capture_output=True)
        figures.append(f"{which} {time.monotonic() - wall:.2f} s ({cpu_seconds() - cpu:.2f} s of CPU)")
        shutil.rmtree(folder / "out")
    shutil.rmtree(folder / "cache")
    return ", ".join(figures)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--simclock", type=Path, default=Path(__file__).parents[1] / "build/bin/simclock")
    parser.add_argument("--megabytes", type=int, nargs="+", default=[1, 2000])
    parser.add_argument("--guests", type=int, default=600)
    parser.add_argument("--repeats", type=int, default=3)
    options = parser.parse_args()
    for megabytes in options.megabytes:
        with tempfile.TemporaryDirectory() as name:
            make_image(Path(name), megabytes)
            for image in ["saved.tar", "layout"] * options.repeats:
                figures = measure(options.simclock.resolve(), Path(name), image, options.guests)
                print(f"{megabytes} MB, {image}: {figures}", flush=True)


if __name__ == "__main__":
    main()
