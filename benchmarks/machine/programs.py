#!/usr/bin/python3
"""The CPU time of real programs in one guest, beside the same on Linux, on one core. Needs `tools/build --tests`."""

import argparse
import os
import statistics
import tempfile
from pathlib import Path

from costs import PROGRAMS, cpu_seconds

# Each runs in an empty folder, and uses no port, so that it can run on the host as it is.
SCRIPTS = {
    "bash, 1,000 pipelines": "for n in {1..1000}; do last=$(echo $n | cat); done",
    "Python, 20 starts": "for n in {1..20}; do /usr/bin/python3 -c 'import asyncio, json'; done",
    "node, 20 starts": "for n in {1..20}; do node -e 'require(\"http\")'; done",
    "JVM, compiling and running a class": """
        echo 'class A { public static void main(String[] a) { System.out.println(1); } }' > A.java
        for n in 1 2 3; do java A.java; done""",
    "PostgreSQL, initdb and 5,000 transactions": """
        export PATH=$(echo /usr/lib/postgresql/*/bin):$PATH PGHOST=$PWD PGDATABASE=postgres
        initdb db; postgres -D db -h '' -k $PWD & until pg_isready; do sleep 0.2; done
        pgbench -i; pgbench -c 10 -t 500; kill $!; wait""",
    "etcd, 300 writes": """
        etcd --listen-{client,peer}-urls=unix://a:0 --advertise-client-urls=unix://a:0 --listen-peer-urls=unix://b:0 &
        put() { etcdctl --endpoints=unix://a:0 put k $1; }
        until put 0; do sleep 0.2; done; for n in {1..300}; do put $n; done; kill $!; wait""",
    "SQLite, 20,000 commits": """
        (echo 'create table t(n);'; seq -f 'insert into t values(%g);' 20000) | sqlite3 -cmd 'pragma synchronous=0' db""",
    "fio, 64 MiB at random": "fio --name=a --size=64m --rw=randrw --loops=4",
    "cp, tar and rm of /usr/include": "cp -r /usr/include a; tar -c a | tar -x --one-top-level=b; rm -r a b",
    "find, in the host's folders": "find /usr/include /usr/share/doc /usr/lib/x86_64-linux-gnu -size +1M",
    "dd, 4 GiB through a pipe": "dd if=/dev/zero bs=1M count=4096 | dd of=/dev/null bs=1M",
    "sort, 3 million lines": "seq 3000000 | sort -r -S 20M -T . | wc -l",
    "g++, one file": "echo '#include <regex>\nstd::regex r(\"a\");' > a.cpp; g++ -c a.cpp",
}


def seconds(runner: list[str], script: str) -> float:
    with tempfile.TemporaryDirectory() as folder:
        os.chmod(folder, 0o777)
        os.chdir(folder)
        return cpu_seconds([*runner, "bash", "-e", "-c", script])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("only", nargs="?", default="", help="time only the rows whose names hold this")
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--programs", type=Path, default=PROGRAMS)
    arguments = parser.parse_args()
    os.sched_setaffinity(0, {max(os.sched_getaffinity(0))})
    guest = [str(arguments.programs.resolve() / "run-guests"), "--seconds", "600", "--"]
    # PostgreSQL refuses to run as root.
    native = ["setpriv", "--reuid=nobody"] if os.getuid() == 0 else []
    print("| Workload | As a guest, s | Natively, s | Ratio |\n| --- | --- | --- | --- |")
    for name, script in SCRIPTS.items():
        if arguments.only in name:
            pairs = [(seconds(guest, script), seconds(native, script)) for _ in range(arguments.repeats)]
            inside, outside = map(statistics.median, zip(*pairs))
            print(f"| {name} | {inside:.2f} | {outside:.2f} | {inside / outside:.1f} |", flush=True)


if __name__ == "__main__":
    main()
