#!/usr/bin/env python3
"""What guests' files cost two local hosts: CPU time, wall time and peak disk. It works in the current folder, and takes
the programs that it is given in turn."""

import argparse
import contextlib
import json
import os
import shutil
import subprocess
import tempfile
import time
from pathlib import Path
from typing import Any

from experiment import ROOT, SIMCLOCK

QUICK_DISK = {"latency": "1ns", "iops": 10**9, "bandwidth": "4GBps", "size": "64GiB"}
POSTGRESQL = """
export PATH=$(echo /usr/lib/postgresql/*/bin):$PATH PGHOST=/tmp PGDATABASE=postgres
initdb --pgdata /tmp/data --auth trust --locale C
pg_ctl start --pgdata /tmp/data --options "-k /tmp -c max_wal_size=128MB -c shared_buffers=32MB"
pgbench --initialize --quiet --scale 20
pgbench --no-vacuum --client 8 --transactions 2500
pg_ctl stop --pgdata /tmp/data
"""
ROCKSDB = f"{shutil.which('db_bench')} --db=/tmp/db --benchmarks=fillrandom,overwrite,readrandom --num=200000 --value_size=1000"


def guests(script: str, count: int = 1, **keys: Any) -> dict[str, Any]:
    run = script if script.startswith("./") else ["sh", "-ec", script]
    return {"count": count, "run": run, "access": {"latency": "5ms"}, "disk": QUICK_DISK, **keys}


CASES = {
    "40 GB of zeros": guests("dd if=/dev/zero of=/tmp/f bs=1M count=38147", cpu="free"),
    "40 GB of one pattern": guests(
        "yes | head -c 64M >/tmp/seed; for n in $(seq 597); do dd if=/tmp/seed bs=1M; done >/tmp/f", cpu="free"
    ),
    "4 GiB written once": guests("./churner 1024 0 0 20", 4, cpu="free"),
    "4 GiB from a pool": guests("./churner 1024 100 0 20", 4, cpu="free"),
    "256 MiB rewritten 8 times at random": guests("./churner 256 0 5243 100", cpu="free"),
    "16 MiB rewritten 128 times at random": guests("./churner 16 0 5243 100", cpu="free"),
    "PostgreSQL": guests(POSTGRESQL, disk={}),
    "RocksDB": guests(ROCKSDB, disk={}),
}


def disk_bytes(folder: Path) -> int:
    """A file with several names counts once."""
    sizes = {}
    for parent, _, names in os.walk(folder):
        for name in names:
            with contextlib.suppress(FileNotFoundError):
                status = os.lstat(os.path.join(parent, name))
                sizes[status.st_ino] = status.st_blocks * 512
    return sum(sizes.values())


def measure(simclock: Path, scenario: Path, options: list[str]) -> str:
    with tempfile.TemporaryDirectory(dir=".") as scratch:
        results = Path(scratch, "results")
        command = [str(simclock), "run", str(scenario), "--out", str(results), "--hosts", "2", *options]
        began, peak = time.monotonic(), 0
        with subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL) as run:
            while not (ended := os.wait4(run.pid, os.WNOHANG))[0]:
                peak = max(peak, disk_bytes(results / "agents"))
                time.sleep(0.05)
        wall, cpu = time.monotonic() - began, ended[2].ru_utime + ended[2].ru_stime
        summary = json.loads((results / "summary.json").read_text())
        return f"{cpu:.1f} CPU s, {wall:.1f} s, {peak >> 20} MiB, {summary['status']} {summary['digest'][:8]}"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("only", nargs="*", default=[""], help="run only the cases whose names hold one of these")
    parser.add_argument("--simclock", type=Path, nargs="+", default=[SIMCLOCK])
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--cores", default="4")
    arguments, options = parser.parse_known_args()
    with tempfile.TemporaryDirectory(dir=".") as folder:
        subprocess.run(
            ["gcc", "-O2", ROOT / "tests/e2e/programs/files/churner.c", "-o", f"{folder}/churner"], check=True
        )
        scenario = Path(folder, "scenario.json")
        for name in (name for name in CASES if any(part in name for part in arguments.only)):
            scenario.write_text(json.dumps({"duration": "1h", "guests": {"g": CASES[name]}}))
            for simclock in arguments.simclock * arguments.repeats:
                print(
                    f"{name} | {simclock} | {measure(simclock, scenario, ['--cores', arguments.cores, *options])}",
                    flush=True,
                )


if __name__ == "__main__":
    main()
