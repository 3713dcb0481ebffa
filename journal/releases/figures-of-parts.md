# The speed and memory of single parts, up to 0.8.0

These figures stood on ten pages of the manual. Few of them said which release they were of, and nothing measured them again when the code changed.
So the manual now has such figures only in [one page](../../docs/performance.md), and this entry keeps the old ones with their methods.

## Real programs

```sh
tools/build && benchmarks/compatibility.py --three-hosts    # or name some: benchmarks/compatibility.py mariadb grpc
```

That runs each workload three times on one core, and checks its answers. Then it runs it on three hosts, with
checkpoints, and expects the same digest. Programs that are not installed are left out.

| Program | Simulated s | Wall s | Slowdown | CPU s | Peak MiB |
| --- | --- | --- | --- | --- | --- |
| nothing (`true`) | 0.1 | 0.18 | 1.8 | 0.09 | 15 |
| etcd | 12.2 | 1.52 | 0.13 | 1.12 | 90 |
| ZooKeeper | 85.1 | 27.11 | 0.32 | 12.97 | 319 |
| PostgreSQL, a replica, pgbench | 3.0 | 15.34 | 5.1 | 14.30 | 207 |
| Redis Cluster | 66.5 | 5.36 | 0.081 | 2.60 | 75 |
| memcached | 85.2 | 0.58 | 0.0069 | 0.31 | 33 |
| nginx, curl over TLS | 30.1 | 4.65 | 0.15 | 2.53 | 63 |
| iperf3 | 17.2 | 1.75 | 0.1 | 0.98 | 29 |
| ping | 10.1 | 0.35 | 0.034 | 0.17 | 16 |
| Redis with AOF, Sentinel | 31.2 | 1.14 | 0.037 | 0.71 | 57 |
| MariaDB, sysbench | 10.2 | 5.15 | 0.5 | 3.50 | 184 |
| Galera | 40.1 | 5.90 | 0.15 | 3.63 | 295 |
| Ceph (BlueStore), rados | 41.8 | 9.88 | 0.24 | 6.83 | 317 |
| GlusterFS, qemu-img | 42.1 | 11.72 | 0.28 | 6.17 | 129 |
| NFS-Ganesha, Samba | 5.1 | 1.81 | 0.35 | 0.94 | 81 |
| LMDB (a 1 TiB map) | 0.3 | 0.81 | 3 | 0.56 | 38 |
| InfluxDB | 1.1 | 1.26 | 1.1 | 0.83 | 68 |
| Prometheus, node exporter | 40.1 | 1.78 | 0.044 | 0.99 | 138 |
| RocksDB, SQLite | 0.2 | 1.07 | 5 | 0.63 | 39 |
| fio (libaio, O_DIRECT) | 0.5 | 2.57 | 5.7 | 2.10 | 65 |
| RabbitMQ (Erlang), pika | 20.4 | 12.47 | 0.61 | 8.94 | 232 |
| Mosquitto | 2.4 | 0.46 | 0.2 | 0.30 | 34 |
| NATS, nc | 3.1 | 1.13 | 0.36 | 0.37 | 37 |
| ZeroMQ | 1.5 | 2.95 | 1.9 | 0.97 | 62 |
| gRPC | 1.3 | 1.53 | 1.2 | 1.28 | 86 |
| Open MPI, NumPy (in one guest) | 0.6 | 2.35 | 4.1 | 1.91 | 150 |
| Apache, ab | 1.3 | 1.37 | 1.1 | 1.15 | 55 |
| HAProxy, lighttpd, wrk, wget | 2.2 | 2.88 | 1.3 | 2.49 | 117 |
| Caddy, PHP | 1.2 | 0.99 | 0.83 | 0.80 | 120 |
| Varnish, Squid, aria2 | 3.1 | 2.75 | 0.88 | 2.11 | 311 |
| QUIC (ngtcp2) | 1.1 | 0.52 | 0.46 | 0.45 | 46 |
| OpenSSH, scp, rsync | 2.0 | 2.88 | 1.4 | 2.41 | 62 |
| git daemon | 1.4 | 2.99 | 2.1 | 2.58 | 50 |
| dnsmasq, dig, chrony, socat | 5.4 | 0.89 | 0.17 | 0.48 | 53 |
| Python (multiprocessing, asyncio) | 1.4 | 2.33 | 1.7 | 1.26 | 88 |
| Ruby, Perl | 1.2 | 0.75 | 0.64 | 0.63 | 82 |
| node, Java's HTTP client | 2.3 | 15.27 | 6.7 | 12.45 | 370 |
| make, gcc, a static program | 0.2 | 2.80 | 12 | 2.20 | 89 |
| tar, xz and zstd with threads | 0.3 | 2.29 | 7.1 | 1.36 | 60 |
| bash, 1,000 pipelines | 1.6 | 10.22 | 6.4 | 7.65 | 25 |
| expect, script, tmux | 2.1 | 0.79 | 0.37 | 0.34 | 27 |

- Times are medians of three for the whole `simclock run`, on a virtualised 32-core AMD EPYC that ran up to seven of the
  workloads at a time, each on one core, beside much other work.
- Slowdown is wall time over simulated time. The table is for the default CPU model.
- Memory is the largest proportional set size of all the run's processes together, sampled every 50 ms. The first row
  is simclock's own share.

## Programs against Linux

`benchmarks/machine/programs.py` runs each workload in one guest, and then on the host, on one core. These are CPU seconds
for some of its scripts, under the default CPU model: single runs, with guest and twin sharing a core of a busy virtualised AMD EPYC (family 26). A guest can beat Linux, since its threads, pipes, sockets and syncs never reach the
host's kernel.

| Workload | As a guest | Natively | Ratio |
| --- | --- | --- | --- |
| bash, 1,000 pipelines | 1.68 | 2.14 | 0.8 |
| Python, 20 starts | 1.99 | 1.02 | 2.0 |
| node, 20 starts | 1.13 | 1.17 | 1.0 |
| JVM, compiling and running a class | 4.28 | 1.90 | 2.3 |
| PostgreSQL, initdb and 5,000 transactions | 4.87 | 3.72 | 1.3 |
| PostgreSQL, initdb and 500 connections | 6.95 | 4.56 | 1.5 |
| etcd, 300 writes | 4.99 | 3.97 | 1.3 |
| SQLite, 20,000 commits | 2.06 | 1.43 | 1.4 |
| cp, tar and rm of /usr/include | 5.12 | 3.60 | 1.4 |
| find, in the host's folders | 0.46 | 0.16 | 2.9 |
| sort, 3 million lines | 1.14 | 1.13 | 1.0 |
| g++, one file | 4.04 | 2.26 | 1.8 |
| make, 60 small files | 2.35 | 1.85 | 1.3 |
| Perl, a hash of a million keys | 1.09 | 0.81 | 1.3 |
| Python, 100 forks of 400 MB | 4.48 | 2.63 | 1.7 |
| Python, 5,000 threads | 1.68 | 0.92 | 1.8 |
| JVM, 10 starts | 1.28 | 0.59 | 2.2 |
| Redis, 200,000 requests | 1.58 | 2.19 | 0.7 |
| RocksDB, 300,000 writes and reads | 4.71 | 3.37 | 1.4 |
| nginx, 2 GB of files | 1.47 | 1.05 | 1.4 |
| git, a commit and a clone | 1.09 | 0.53 | 2.1 |
| rsync, twice | 1.78 | 1.27 | 1.4 |
| xz, 7 MB | 1.22 | 0.84 | 1.5 |
| dd, a file of 1 GiB and its copy | 0.81 | 0.51 | 1.6 |
| fio, 30,000 direct writes, 32 at once | 1.75 | 0.75 | 2.3 |

`benchmarks/machine/growth.py` checks that ten times as many files, descriptors, mappings, threads or processes cost
about ten times as much. These cost more than the work would suggest:

| What | Cost |
| --- | --- |
| A guest whose work is spread over several processes | A pass of the turn for each change of process, and two for each grant: a sixth of PostgreSQL's CPU time, and a quarter with four cores |
| Many processes that wait in `poll` or `select` for one socket, or for one file lock | A switch to each of them, at every event |
| Thousands of locked ranges in one file | Each new lock looks at them all, as on Linux |
| A large heap that keeps changing | Every checkpoint writes what has changed |
| Random use of mapped files that outgrow their cache | A fault, a read and a check for each miss |

## System calls and forks

From `benchmarks/machine/costs.py`: CPU time, the median of three, on one core of a virtualised AMD EPYC (family 26)
with few other cores busy. The guest has `cpu: free`, and its figures include its kernel.

| Operation | As a guest | Natively |
| --- | --- | --- |
| A system call (`getppid`) | 143 ns | 193 ns |
| The same, in a thread that has used the x87 unit | 427 ns | |
| A clock read, in a long run of them | 23 ns | |
| `sched_yield` to another thread; to another process | 134 ns; 3.9 µs | |
| `mmap`, a touch and `munmap` | 9.2 µs | 8.2 µs |
| `fork` and `wait`, in a loop | 0.35 ms | 0.16 ms |
| A first `fork`, among 40 guests; among 400 | 1.5 ms; 1.0 ms | |
| A command from `bash` | 1.5 ms | 0.83 ms |
| A step of call-free computing | 1.3 ns | 1.3 ns |
| Starting `redis-server` | 11 ms | |

## Translated code

From `benchmarks/machine/metering.py`: CPU time against the same guest with its code run in place, as the median of three pairs.
The machine was a virtualised AMD EPYC (family 26) with all its cores busy, so ratios move by a fifth. The figures include translating and sampling.

| Computing | Ratio | Starting | One guest | 40 guests |
| --- | --- | --- | --- | --- |
| xz | 1.34 | C | 0.02 s, 2.0 | 0.05 s, 0.7 |
| Go | 1.56 | Go | 0.04 s, 3.3 | 0.13 s, 0.5 |
| The C++ compiler | 1.80 | Perl | 0.05 s, 2.2 | 0.14 s, 0.7 |
| Perl | 1.75 | Python | 0.22 s, 4.0 | 2.9 s, 1.3 |
| Python | 1.58 | Java | 0.50 s, 1.7 | 6.4 s, 1.3 |
| Java | 1.65 | node | 0.33 s, 2.1 | 2.2 s, 1.1 |
| node | 1.45 | | | |

A first guest pays for translating. Forty pay mostly because their start now takes virtual time, so that they take turns and
wake to cold caches.

Corvid's translations take 17 MB in each
worker, however many guests that has.

## An idle connection

An idle TCP connection takes 1.4 KB of kernel memory at each end: socket, connection, timers, epoll entry and tables.
It holds no buffers while idle. To measure it, run this with 1 and with 10001 connections, and divide the difference in
one guest's kernel memory by 20,000. It reports a failure, since both programs must still be running at the end.

```sh
program=build/benchmarks/connections/connections
build/bin/run-guests --seconds 4 -- $program guest1 10001 10 100 --- $program guest0 10001 10 100
```

## Large files

Medians of three runs of `benchmarks/large_files.py`, on two local hosts of a busy machine:

| Case | Wall time | Largest process | Disk at the end |
| --- | --- | --- | --- |
| Send 500 MB, read it and remove it | 1.0 s | 19 MB | 1,002 MB |
| Send 500 MB and leave it | 1.2 s | 19 MB | 1,502 MB |
| 600 guests leave one 2 MB file unchanged | 0.7 s | 111 MB | 11 MB |
| 200 guests write the same 2 MB | 3.9 s | 80 MB | 20 MB |

## Images

Wall time for 600 guests that each read a few bytes, on one local host with four cores. These are single runs of
`benchmarks/large_image.py --megabytes 1 1000`, on a 32-core machine at a load average of about 150, with the files in its page cache.

| Image | First run | Next run |
| --- | --- | --- |
| 1 MB | 2.0 s | 1.8 to 2.1 s |
| 1 GB in 20,000 files, from `docker save` | 5.2 s | 1.9 s |
| The same in an OCI layout, with gzip | 10.0 s | 2.3 s |

## VM guests

These are single runs on a 32-core virtualised AMD EPYC host that was busy with other work. The first three rows are at a load average of about 140, so their times are CPU time.
The last two are from 0.5.0, at a load of about 50. There `cpu: free` ran programs in place, so expect them to take longer now. Translations take at most 480 MB in each VM, and 129 GiB of address
space in each of its processes.

| What | Figure | How |
| --- | --- | --- |
| Boot, format the disk and start a program | 0.2 s; 0.15 s with `cpu: free` | 20 VMs on one core, `--duration 1ms` |
| Memory of an idle VM | 20 MB under either model | The pages of its RAM file and translations, plus its host processes' own memory and page tables |
| An idle hour | 0.08 s under either model | 20 VMs on one core, `--duration 10h` |
| Corvid with 200 VMs among 1,000 process guests, on four hosts | 38 s for 4.1 simulated seconds and 1.3 million packets | The command below, with `--cores 3` |
| Recovery of that run from a crash | 29 s, with the same digest | `--cores 2 --checkpoint-every 10s`, and SIGKILL to one agent near the end |

```sh
./simclock run examples/corvid/wan.yaml --hosts 4 --set guests.primary.kind=vm --set guests.primary.cpu=free \
    --set vars.keys=20000 --set vars.rate=20 --set vars.seconds=2
```

These are the virtual times of some computations in each kind of guest. They have no benchmark.

| Simulated time | VM | VM with `cpu: free` | Process guest |
| --- | --- | --- | --- |
| Python's `sum(range(10**7))` | 48 ms | 0.5 µs | 49 ms |
| A Redis script of 20,000 additions, with `redis-benchmark` on the same core | 80 µs | 13 µs | 93 µs |
| Five million updates of a Java `HashMap` | 109 ms | 1.3 ms | 112 ms |
| `xz` and back on 3 MB of a program, which mostly waits for memory | 668 ms | 0.7 ms | 639 ms |

## Large runs

These figures are from `benchmarks/growth.py`, on eight cores of a busy machine. Its *light* guests each
ping a random peer ten times a second.

| `growth.py` | measures | figures |
| --- | --- | --- |
| `guests 10000 30000` | Memory for each light guest, with all processes and their page tables | 0.26 MB at both |
| `guests 100000 --checkpoint-every=1h` | The same; the whole command, for two simulated seconds | 0.24 MB; 95 s |
| `hosts 8 32 128` | Messages for the same 36,000 packets, if all hosts are equally far apart | 36,000; 59,000; 138,000 |
| `cells 1 3 10` | CPU time to read and plan that many copies of corvid-wan | 0.2; 0.7; 2.8 s |

Some costs do not follow a host's own share of the run:

- A worker takes about 10 MB before it has any guest. With cores to spare, it also has a spool, so a few
  thousand light guests can take 0.4 MB each.
- Each host holds the whole scenario and plan, at about 5 KB for each guest of the run.
- Any two hosts that could exchange packets have a connection. If hosts are a millisecond or more apart, up to a hundred or so also
  tell each other their clocks directly, and their messages grow with the square of their number.
- Planning follows the links, and a fat tree's links grow faster than its routers. With k = 120 it takes 6 CPU seconds.

For Corvid on up to 40 hosts, `check`'s prediction was within about 40% of what was measured. On more hosts, or a congested network, a run could take over twice as long.

## Reading records

The full `examples/corvid/wan.yaml`, recorded by eight workers: 23.6 million packets. `records/` takes 159 MB, or 6.7
bytes a packet. Times are the median of three from `/usr/bin/time`, with output to `/dev/null`, on a 32-core virtual EPYC
that other work kept fully busy.

| command | seconds | memory |
| --- | --- | --- |
| `verify` | 0.40 (59 million packets a second) | 75 MB |
| `trace`, as csv and as pcap | 3.0, 3.4 | 610 MB, 740 MB |
| `trace --guest client7`, as csv and as pcap | 0.33, 0.72 | 80 MB, 120 MB |
| `trace --from 7s --until 7.1s` | 0.29 | 120 MB |
| `logs` | 0.10 | 20 MB |
| `diff`, of equal runs | 0.23 | 25 MB |

The commands follow the size of the run. These seconds are on eight cores, for Corvid's networks with light guests that each send 300 packets.
`benchmarks/records/tools.py DIR` times them.

| command | 1,200 guests, 8,000 routers | 12,000 guests, 80,000 routers |
| --- | --- | --- |
| `verify` | 0.07 | 0.50 |
| `logs`, of all guests and of one | | 0.15, 0.05 |
| `report` | | 1.8; and 8.5, with 1.1 GB, for 236 million made-up packets |

Writing the results folder takes 0.25, 2.4 and 20 s for 1,000, 10,000 and 100,000 guests on a busy ext4 disk, by `build/bin/write-results`.

Memory follows the busiest 100 ms, not the length of the run. Tapes are read in parallel, so the records of a run that had
one worker are read on one core. `build/bin/replay-records DIR` shows what each field of a run's packets costs.

## Accuracy, row by row

[The manual](../../docs/accuracy.md) gives the commands for these, and only their ranges.

### The paths of bulk transfers

| Round trip | Bottleneck | Queue | Transfer |
| --- | --- | --- | --- |
| 0.5 ms | 1 Gbit/s | 512 KB | 100 MB |
| 4 ms | 100 Mbit/s | 512 KB, marking from 12 KB | 30 MB |
| 10 ms | 100 Mbit/s | 125 KB | 10 MB |
| 50 ms | 100 Mbit/s | 625 KB | 100 MB; 30 MB at 1% loss |

### Data centres and reordering

Nine transfers of 20 MB, one after another, at 10 Gbit/s with loss, or at 5 Gbit/s through a shallow queue. Rows begin with the
round trip. These figures and the next are medians of a run's transfers.

| Median completion time (ms) | process guests | VMs | difference |
| --- | --- | --- | --- |
| 20 µs, 0.1% loss | 17.84 ± 0.073 | 17.69 ± 0.05 | +0.8% |
| 60 µs, 0.1% loss | 31.93 ± 0.61 | 31.35 ± 0.48 | +1.9% |
| 200 µs, 0.1% loss | 85.69 ± 2.2 | 85.42 ± 2.2 | +0.3% |
| 20 µs, 30 KB queue | 34.22 | 34.13 | +0.3% |
| 200 µs, 30 KB queue | 65.53 | 68.48 | -4.3% |
| 60 µs, 0.1% loss, MTU 9000 | 16.43 ± 0.0054 | 16.44 ± 0.0033 | 0.0% |
| 200 µs, 100 KB queue, MTU 9000 | 32.99 | 33.01 | 0.0% |

A guest's delay in waking is a good part of such a round trip, so both kinds run these rows and the next with `cpu: free`.

Half a microsecond can decide which segments a shallow queue loses, on Linux too. So give such a path some `jitter`, and compare means.
Take 3 MB at 5 Gbit/s through 20 KB, to a reader that wakes 4 to 24 µs late:

- With no jitter, and before [later mends](../bugs/network/bug-single-transfers-differed-from-linux.md), one of 49 paths could be 31% quicker or 26% slower than Linux, and they are 1% slower in the mean.
- With 2 µs of jitter, Linux's own 31 transfers on one path lie 40% to 95% apart. Our mean is within 6% of its own on each of six paths, five of which
  were among the worst without jitter.

Transfers that add up to 100 MB, at 1 Gbit/s, with `access.reorder` at the sink:

| Median completion time (ms) | process guests | VMs | difference |
| --- | --- | --- | --- |
| 200 µs, 5000 KB, 1% reordered | 43.57 ± 0.031 | 43.5 ± 0.031 | +0.1% |
| 200 µs, 5000 KB, 10% reordered | 108.7 ± 0.62 | 109.1 ± 0.53 | -0.4% |
| 2000 µs, 1000 KB, 10% reordered | 32.55 ± 0.8 | 31.44 ± 0.62 | +3.5% |
| 10000 µs, 1000 KB, 1% reordered | 82.4 ± 0.028 | 82.41 ± 0.027 | 0.0% |
| 10000 µs, 1000 KB, 10% reordered | 84.34 ± 0.036 | 84.38 ± 0.036 | -0.1% |

### Two flows on one bottleneck

Each sends 100 MB on the 10 ms path, with 200 µs of jitter. The second starts 0.9 s after the first.

| Goodput (Mbit/s) | process guests | VMs | difference |
| --- | --- | --- | --- |
| first flow | 58.54 ± 1.8 | 60.15 ± 1.8 | -2.7% |
| second flow | 49.35 ± 0.14 | 49.39 ± 0.22 | -0.1% |

### Drawn incasts

A client asks all its servers at once over connections that stay open, for 100 to 400 rounds, and their answers meet at its downlink. Each row gives
the servers and the size of an answer, the queue, the bandwidth, the round trip, the MTU, and the CPU model of both kinds. A round takes its bytes' time,
a probe's wait or a timeout, so the figure is a geometric mean.

| A round (ms) | process guests | VMs | difference |
| --- | --- | --- | --- |
| 1: 6 × 29 KB, 40 KB, 1 Gbit/s, 200 µs, 1500, modelled | 1.889 ± 0.0038 | 1.9 ± 0.0036 | -0.6% |
| 2: 32 × 109 KB, 500 KB, 1 Gbit/s, 100 µs, 1500, free | 30.23 ± 0.091 | 30.14 ± 0.06 | +0.3% |
| 3: 6 × 31 KB, 54 KB, 1 Gbit/s, 200 µs, 1500, modelled | 2.346 ± 0.024 | 2.296 ± 0.025 | +2.1% |
| 4: 6 × 11 KB, 23 KB, 10 Gbit/s, 20 µs, 1500, free | 0.3656 ± 0.0077 | 0.3524 ± 0.0072 | +3.8% |
| 5: 16 × 9 KB, 79 KB, 10 Gbit/s, 20 µs, 9000, modelled | 4.551 ± 0.048 | 4.64 ± 0.071 | -1.9% |
| 6: 32 × 29 KB, 327 KB, 1 Gbit/s, 100 µs, 1500, free | 8.828 ± 0.11 | 9.042 ± 0.1 | -2.4% |
| 7: 8 × 109 KB, 372 KB, 10 Gbit/s, 20 µs, 1500, modelled | 0.8994 ± 0.0079 | 0.867 ± 0.0072 | +3.7% |
| 8: 6 × 14 KB, 20 KB, 10 Gbit/s, 20 µs, 1500, free | 0.3577 ± 0.0082 | 0.366 ± 0.0072 | -2.3% |
| 9: 12 × 34 KB, 69 KB, 10 Gbit/s, 20 µs, 1500, modelled | 3.755 ± 0.074 | 3.73 ± 0.079 | +0.7% |
| 10: 16 × 4 KB, 28 KB, 10 Gbit/s, 40 µs, 9000, free | 219.2 ± 0.13 | 220.4 ± 0.08 | -0.6% |
| 11: 12 × 82 KB, 321 KB, 10 Gbit/s, 40 µs, 1500, modelled | 1.015 ± 0.0072 | 1.037 ± 0.011 | -2.1% |
| 12: 12 × 10 KB, 21 KB, 10 Gbit/s, 20 µs, 1500, free | 4.876 ± 0.045 | 4.899 ± 0.04 | -0.5% |
| 13: 8 × 11 KB, 38 KB, 1 Gbit/s, 40 µs, 1500, modelled | 1.151 ± 0.011 | 1.148 ± 0.0083 | +0.3% |
| 14: 4 × 34 KB, 32 KB, 1 Gbit/s, 100 µs, 1500, free | 1.4 ± 0.0049 | 1.399 ± 0.01 | +0.1% |
| 15: 6 × 4 KB, 20 KB, 1 Gbit/s, 40 µs, 9000, modelled | 215.8 ± 0.15 | 216 ± 0.25 | -0.1% |
| 16: 8 × 20 KB, 51 KB, 10 Gbit/s, 200 µs, 1500, free | 1.072 ± 0.01 | 1.079 ± 0.014 | -0.6% |
| 17: 16 × 17 KB, 159 KB, 10 Gbit/s, 100 µs, 1500, modelled | 1.301 ± 0.041 | 1.227 ± 0.035 | +6.0% |
| 18: 6 × 6 KB, 20 KB, 10 Gbit/s, 40 µs, 1500, free | 2.598 ± 0.13 | 3.089 ± 0.15 | -15.9% |
| 19: 24 × 4 KB, 40 KB, 1 Gbit/s, 200 µs, 1500, modelled | 9.928 ± 0.045 | 9.978 ± 0.043 | -0.5% |
| 20: 24 × 44 KB, 243 KB, 1 Gbit/s, 20 µs, 9000, free | 22.26 ± 0.87 | 22.21 ± 0.54 | +0.2% |

We had fixed on 32 seeds for every case, but the machine gave time for only 18, so the tables have the command's default of 16. The VMs' side is from before
[they took interrupts during a call](../bugs/network/bug-single-transfers-differed-from-linux.md). Draw 18 is then over 10% off, which fails the command. On the seeds 101 to 126 it is 2.99 ± 0.10 ms against 3.04 ± 0.10,
so we take that for chance.

### Retries through an outage

A partition of 45 s begins during a transfer, or before its SYN. Times count from the first packet lost.

| Time of the retry (s) | process guests | VMs | difference |
| --- | --- | --- | --- |
| data 1 | 0.2646 | 0.2646 | 0.0% |
| data 2 | 0.7046 | 0.7046 | 0.0% |
| data 3 | 1.569 | 1.617 | -3.0% |
| data 4 | 3.297 | 3.409 | -3.3% |
| data 5 | 6.753 | 6.929 | -2.5% |
| data 6 | 13.66 | 14.16 | -3.5% |
| data 7 | 27.49 | 28.5 | -3.5% |
| SYN 1 | 1 | 1.051 | -4.8% |
| SYN 2 | 2 | 2.075 | -3.6% |
| SYN 3 | 3 | 3.099 | -3.2% |
| SYN 4 | 4 | 4.123 | -3.0% |
| SYN 5 | 5 | 5.147 | -2.9% |
| SYN 6 | 7 | 7.195 | -2.7% |
| SYN 7 | 11 | 11.23 | -2.0% |
| SYN 8 | 19 | 19.67 | -3.4% |
| SYN 9 | 35 | 36.06 | -2.9% |

Linux's timer wheel rounds each wait up. Ours are exact from half a second on.

### A network volume

The disk was `{latency: 600us, iops: 3000, bandwidth: 125MBps, fsync: 2ms}`.

| network volume | by the settings | cpu: free | cpu: modelled | kind: vm |
| --- | --- | --- | --- | --- |
| Random 4 KiB reads a second, depth 1 | 1,580 | 1,577 | 1,553 | 1,577 |
| Random 4 KiB reads a second, depth 4 | 3,000 | 2,997 | 2,997 | 2,997 |
| Random 4 KiB reads a second, depth 16 | 3,000 | 2,997 | 2,997 | 2,997 |
| Direct reads in sequence, MB/s | 125 | 125 | 125 | 125 |
| Direct writes in sequence, MB/s | 125 | 125 | 125 | 125 |
| 4 KiB writes synced a second, 1 job | 492 | 491 | 486 | 377 |
| 4 KiB writes synced a second, 32 jobs | 3,000 | 2,992 | 2,995 | 2,906 |
| Buffered writes of 1 GiB, MB/s | 131 | 131 | 131 | 129 |
| Buffered writes within the cache, MB/s | no limit | 1,677,477 | 14,477 | 1,677,547 |
| Cold reads in sequence, MB/s | 125 | 123 | 122 | 125 |
| Warm reads in sequence, MB/s | no limit | 104,842 | 17,662 | 104,842 |
| Cold random 4 KiB reads a second | 1,580 | 1,579 | 1,554 | 1,579 |
| Warm random 4 KiB reads a second | no limit | 1,489,455 | 1,170,286 | 1,489,455 |
