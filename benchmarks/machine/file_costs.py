#!/usr/bin/python3
"""What a guest's files cost its host: CPU seconds for whole runs. Give --programs to time another build."""

import json
import statistics
import tempfile
from pathlib import Path

from timing import cpu_seconds, start

WRITE = "dd if=/dev/urandom of=seed bs=1M count=64; for i in 1 2 3 4 5 6 7 8; do dd if=seed of=f bs={} {}; done; rm *"
READ = "dd if=/dev/urandom of=f bs=1M count=64; for i in $(seq {}); do dd if=f of=/dev/null bs={}; done; rm *"
HOST_FILE = "/usr/bin/python3"
MAP = "import mmap; f = open('f', 'r+'); m = mmap.mmap(f.fileno(), 0); m[::4096] = bytes(len(m) // 4096)"
SQLITE = """import sqlite3
base = sqlite3.connect('f')
base.execute('create table t (k primary key, v)')
for n in range(200_000):
    base.execute('insert into t values (?, ?)', (n * 7919 % 200_003, 'v' * 200))
    n % 100 or base.commit()"""
# The kind of guest, and its script.
CASES = {
    "start a shell": ("process", "true"),
    "start Python": ("process", "/usr/bin/python3 -c 'import asyncio'"),
    "copy 512 MiB by 64 KiB": ("process", WRITE.format("64k", "conv=notrunc")),
    "copy 512 MiB by 1,000 bytes": ("process", WRITE.format("1000", "")),
    "read 2 GiB by 64 KiB": ("process", READ.format(32, "64k")),
    "read 256 MiB by 100 bytes": ("process", READ.format(4, "100")),
    "read a host's file 200 times": ("process", f"for i in $(seq 200); do cat {HOST_FILE} >/dev/null; done"),
    "map 256 MiB that was written": ("process", f'yes | head -c 256M >f; /usr/bin/python3 -c "{MAP}"; rm f'),
    "SQLite, 200,000 rows": ("process", f'/usr/bin/python3 -c "{SQLITE}"; rm f'),
    "VM: start Python": ("vm", "/usr/bin/python3 -c 'import asyncio'"),
    "VM: write 256 MiB": ("vm", "dd if=/dev/zero of=f bs=1M count=256 conv=fsync; rm f"),
}


def main() -> None:
    arguments = start(__doc__)
    for name, (kind, script) in CASES.items():
        if arguments.only in name:
            with tempfile.TemporaryDirectory() as folder:
                scenario = Path(folder) / "scenario.yaml"
                guest = {"kind": kind, "run": ["sh", "-c", script]}
                scenario.write_text(json.dumps({"duration": "1h", "guests": {"a": guest}}))
                command = [str(arguments.programs / "simclock"), "run", str(scenario), "--out", "out", "--cores", "1"]
                seconds = statistics.median(cpu_seconds(command) for _ in range(arguments.repeats))
            print(f"| {name} | {seconds:.3f} |", flush=True)


if __name__ == "__main__":
    main()
