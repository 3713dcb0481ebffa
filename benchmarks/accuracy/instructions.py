#!/usr/bin/env python3
"""Compares the user time that `cpu: modelled` charges whole programs with the least that they take natively.

Usage: benchmarks/accuracy/instructions.py [--repeats N] [NAME...], after tools/build --tests.
"""

import argparse
import math
import subprocess
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

BUILD = Path(__file__).resolve().parents[2] / "build"
LOOPS = BUILD / "benchmarks/loops"
BINARY = "/usr/lib/x86_64-linux-gnu/libstdc++.so.6"
HEADERS = "/usr/include/c++/12/bits"

# The model's few free constants were chosen with these in view.
FITTED = {
    "gzip": f"cat {BINARY} {BINARY} | gzip -6",
    "xz": f"xz -T1 -3 < {BINARY}",
    "blake2": "head -c 200M /dev/zero | b2sum",
    "python": "/usr/bin/python3 -c 'd={}\nfor i in range(2000000): d[i%50000]=str(i)+\"x\"'",
    "awk": "mawk 'BEGIN{for(i=0;i<3000000;i++) s+=i%7*1.5; print s}'",
    "sort": f"cat {HEADERS}/*.h {HEADERS}/*.h {HEADERS}/*.h | sort --parallel=1",
    "g++": "echo '#include <regex>' | g++ -fsyntax-only -xc++ -",
    "chase, 16 KB": f"{LOOPS} chase 2048 200000000",
    "chase, 256 MB": f"{LOOPS} chase 0x2000000 3000000",
    "qsort": f"{LOOPS} sort 100000 20",
}
HELD_OUT = {
    "zstd": f"cat /usr/bin/python3.11 {BINARY} | zstd --single-thread -9",
    "bzip2": f"cat {BINARY} {BINARY} | bzip2",
    "md5": "head -c 200M /dev/zero | md5sum",
    "bignum": "/usr/bin/python3 -c 'pow(3, 2**4423 - 2, 2**4423 - 1)'",
    "perl": "perl -e 'for (1..1000000) { $h{$_ % 9999} .= \"a\" if /[13]7/ }'",
    "bash": "for ((i=0;i<150000;i++)); do x=$((i*i))a; done",
    "python json": "/usr/bin/python3 -c 'import json\nfor i in range(40): "
    'json.loads(json.dumps([{"a":j,"b":[str(j)]*4} for j in range(5000)]))\'',
    "node": "node --single-threaded -e 'm=new Map;for(i=0;i<4e6;i++)m.set(\"k\"+i%9e4,{i})'",
    "gofmt": "GOMAXPROCS=1 gofmt -l /usr/lib/go/src/net/http",
    "grep": f"for i in $(seq 20); do cat {HEADERS}/*.h; done | grep -iE '[a-z]+_[a-z]+ *[(]' | cat",
    "objdump": "objdump -d /usr/bin/bash",
    "chase, 8 MB": f"{LOOPS} chase 0x100000 20000000",
    "scatter, 256 MB": f"{LOOPS} scatter 0x2000000 30000000",
    "stream, 256 MB": f"{LOOPS} stream 0x2000000 10",
    "divide": f"{LOOPS} divide 7 50000000",
}


def user_seconds(wrapper: list[str], script: str) -> float:
    command = [*wrapper, "bash", "-c", f"TIMEFORMAT='user %3U'; time ({script}) >/dev/null"]
    environment = {"PATH": "/usr/local/bin:/usr/bin:/bin"}
    done = subprocess.run(
        command, env=environment, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True, check=True
    )
    return float(done.stdout.split("user ")[-1].split()[0])


def compare(script: str, repeats: int) -> tuple[float, float]:
    native = min(user_seconds([], script) for _ in range(repeats))
    return native, user_seconds([str(BUILD / "bin/run-guests"), "--cpu", "modelled", "--"], script)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--repeats", type=int, default=5)
    parser.add_argument("--jobs", type=int, default=1)
    parser.add_argument("names", nargs="*")
    options = parser.parse_args()
    for title, programs in (("Fitted", FITTED), ("Held out", HELD_OUT)):
        names = [name for name in programs if any(part in name for part in options.names or [""])]
        with ThreadPoolExecutor(options.jobs) as pool:
            times = list(pool.map(compare, [programs[name] for name in names], [options.repeats] * len(names)))
        print(f"\n| {title} | Natively | As a guest | Ratio |\n| --- | --- | --- | --- |")
        for name, (native, guest) in zip(names, times):
            print(f"| {name} | {native * 1000:.0f} ms | {guest * 1000:.0f} ms | {guest / native:.2f} |")
        if errors := [abs(math.log(guest / native)) for native, guest in times]:
            print(
                f"\nOff by {math.exp(sum(errors) / len(errors)):.2f} on average, and {math.exp(max(errors)):.2f} at most."
            )


if __name__ == "__main__":
    main()
