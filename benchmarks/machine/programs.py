#!/usr/bin/python3
"""The CPU time of real programs in one guest, beside the same on Linux.

Beside the tests' packages, it needs rocksdb-tools, rsync and sqlite3."""

import os
import statistics

from timing import cpu_seconds, start

POSTGRESQL = """
    export PATH=$(echo /usr/lib/postgresql/*/bin):$PATH PGHOST=$PWD PGDATABASE=postgres
    initdb db; postgres -D db -h '' -k $PWD & until pg_isready; do sleep 0.2; done; pgbench -i; """
REDIS = "redis-server --port 0 --unixsocket s --save '' & until redis-cli -s s ping; do sleep 0.1; done; "

# Each runs in an empty folder, and uses no port, so that it can run on the host as it is.
SCRIPTS = {
    "bash, 1,000 pipelines": "for n in {1..1000}; do last=$(echo $n | cat); done",
    "Python, 20 starts": "for n in {1..20}; do /usr/bin/python3 -c 'import asyncio, json'; done",
    "node, 20 starts": "for n in {1..20}; do node -e 'require(\"http\")'; done",
    "JVM, compiling and running a class": """
        echo 'class A { public static void main(String[] a) { System.out.println(1); } }' > A.java
        for n in 1 2 3; do java A.java; done""",
    "PostgreSQL, initdb and 5,000 transactions": POSTGRESQL + "pgbench -c 10 -t 500; kill $!; wait",
    "PostgreSQL, initdb and 500 connections": POSTGRESQL + "pgbench -C -c 4 -t 125; kill $!; wait",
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
    "make, 60 small files": """
        for n in {1..60}; do printf '#include <stdio.h>\\nint f(void) { return puts("a"); }' > f$n.c; done
        make -j4 f{1..60}.o""",
    "dash, 1,500 commands": "dash -c 'for n in $(seq 1500); do /bin/true; done'",
    "bash, 3,000 subshells": "for n in {1..3000}; do last=$(echo $n); done",
    "xargs, 1,000 commands, 16 at once": "seq 1000 | xargs -n 1 -P 16 ls -d . || true",
    "Perl, a string that grows to 200 MB": """perl -e '$s .= "x" x 100 for 1..2e6'""",
    "Perl, reading 30 MB whole from a pipe": "seq 4000000 | perl -e '1 while sysread STDIN, $s, 4096, length $s'",
    "Perl, a hash of a million keys": "perl -e '$h{$_} = [$_] for 1..1e6'",
    "Python, 20,000 large buffers": """
        MALLOC_MMAP_THRESHOLD_=65536 /usr/bin/python3 -c 'for n in range(20000): b = b"x" * (100000 + n)'""",
    "Python, 100 forks of 400 MB": """/usr/bin/python3 -c 'import os; b = b"x" * 400_000_000
for n in range(100): os.wait() if os.fork() else os._exit(0)'""",
    "Python, 5,000 threads": """/usr/bin/python3 -c 'import threading; e = threading.Event()
for n in range(5000): threading.Thread(target=e.wait).start()
e.set()'""",
    "Python, 50,000 timers": """/usr/bin/python3 -c 'import asyncio
async def main(): await asyncio.gather(*(asyncio.sleep(n / 1e5) for n in range(50000)))
asyncio.run(main())'""",
    "node, a heap of 3 million objects": "node -e 'a = []; for (n = 0; n < 3e6; n++) a.push({n, s: `a${n}`})'",
    "JVM, 10 starts": "for n in {1..10}; do java -version; done",
    "SQLite, 2,000 synced commits to a log": """
        (echo 'pragma journal_mode=wal; create table t(n);'; seq -f 'insert into t values(%g);' 2000) | sqlite3 db""",
    "SQLite, a mapped table of 100 MB": """
        sqlite3 db 'pragma mmap_size=1000000000; create table t as select value n, zeroblob(1000) from
        generate_series(1, 100000)'; for n in {1..10}; do sqlite3 -mmap 1000000000 db 'select sum(n) from t'; done""",
    "Redis, 200,000 requests": REDIS + "redis-benchmark -s s -t set,get -r 1000000 -d 500; kill $!; wait",
    "RocksDB, 300,000 writes and reads": "db_bench --db=db --benchmarks=fillrandom,readrandom --num=300000",
    "nginx, 2 GB of files": """
        echo "daemon off; pid p; events {} http { access_log off; sendfile on;
            $(echo {client_body,proxy,fastcgi,uwsgi,scgi}'_temp_path .;')
            server { listen unix:$PWD/s; root .; } }" > c; head -c 10M /dev/urandom > f
        /usr/sbin/nginx -p $PWD -c c -e e & until [ -S s ]; do sleep 0.1; done
        curl --unix-socket s 'http://a/f?[1-200]' > /dev/null; kill $!; wait""",
    "git, a commit and a clone": """
        cp -r /usr/include/linux a; cd a; git init; git add .; git -c user.name=a -c user.email=a commit -m a
        git gc; git clone . ../b""",
    "rsync, twice": "rsync -a /usr/include/boost/ a; rsync -a /usr/include/boost/ a",
    "xz, 7 MB": "seq 1000000 | xz -3 | xz -d | wc",
    "dd, a file of 1 GiB and its copy": "dd if=/dev/zero of=a bs=1M count=1024 conv=fsync; cat a > b",
    "fio, 30,000 direct writes, 32 at once": """
        fio --name=a --size=120m --rw=randwrite --direct=1 --ioengine=libaio --iodepth=32 --fdatasync=32""",
    "fio, 128 MiB through a mapping": "fio --name=a --size=128m --rw=randrw --ioengine=mmap",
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
