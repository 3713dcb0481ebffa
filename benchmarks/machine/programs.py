#!/usr/bin/python3
"""The CPU time of real programs in one guest, beside the same on Linux."""

import os
import statistics

from timing import cpu_seconds, start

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


def main() -> None:
    arguments = start(__doc__)
    guest = [str(arguments.programs / "run-guests"), "--seconds", "600", "--"]
    # PostgreSQL refuses to run as root.
    native = ["setpriv", "--reuid=nobody"] if os.getuid() == 0 else []
    print("| Workload | As a guest, s | Natively, s | Ratio |\n| --- | --- | --- | --- |")
    for name, script in SCRIPTS.items():
        if arguments.only in name:
            shell = ["bash", "-e", "-c", script]
            pairs = [(cpu_seconds(guest + shell), cpu_seconds(native + shell)) for _ in range(arguments.repeats)]
            inside = statistics.median(pair[0] for pair in pairs)
            outside = statistics.median(pair[1] for pair in pairs)
            print(f"| {name} | {inside:.2f} | {outside:.2f} | {inside / outside:.1f} |", flush=True)


if __name__ == "__main__":
    main()
