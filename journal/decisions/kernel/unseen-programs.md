# What programs that we had not tried needed

## Problem

The conformance suite holds what we thought of. To learn what we had not, we wrote short workloads for some 40 sets of
Debian programs that no test ran, and ran over a hundred of stress-ng's stressors. Those worth keeping are in
`benchmarks/compatibility.yaml`.

Most ran at the first try. No digest differed between one host and three, or across restores. These did not run:

| Program | Cause | Change |
| --- | --- | --- |
| MariaDB | It reserves 8 TiB of addresses, and a slot has 55 GiB. | See below. |
| `ssh -t`, `script`, expect, tmux | No terminals | Pseudo-terminals |
| fio with libaio | No Linux AIO | AIO, on the disk model |
| ngtcp2 | It sends `UDP_SEGMENT` without probing. We ignored that, and it retried `EMSGSIZE` until its peer timed out. | Segmentation |
| node exporter | It crashes on a link with no `IFLA_STATS64`. | Counters |
| Open MPI | It printed errors for `process_vm_readv`, and then fell back. | Yama's `ptrace_scope` reads 3, so it does not try. |
| `su`, `setpriv` | No `/etc/shadow`; no kept capabilities | Both |
| `service postgresql start` | Its data folder seemed to be root's. | A server's folders belong to its account, by path. |
| Apache and sshd, when an ordinary user ran simclock | `/var/log/apache2` and `/root` were closed. | Closed folders look empty, and the host's logs are hidden. |

The last was invisible for as long as we worked as root.

## MariaDB's reservation

We first planned to grant such a reservation on paper: a real head in the slot, and a tail that nothing backs. That
needs a window above the arena, or the tail would cover the program's other mappings. We did not build it. MariaDB asks
for less when `RLIMIT_AS` is set, which a trial under `ulimit -v` confirmed. So the limit now reads what is true, 55 GiB.
Programs that do not ask are served by [roaming](../machine/roaming-processes.md).

## Shared memory on the host's disk

Guests' shared memory was kept in scratch files like any other, since a file can be reopened when the descriptor cache
drops it. In a profile of PostgreSQL under pgbench, ext4's handling of first stores to those pages had about 15% of the
samples. It is now a memfd that is pinned in the cache, and a scratch file only when half of a cache set is pinned.

`initdb`, `pgbench -i -s 5` and 16,000 transactions from 8 clients, in one guest on one core, alternated. The machine's
load was over 100, so only the pairs can be compared.

| Shared memory in | System CPU, s | User CPU, s |
| --- | --- | --- |
| A scratch file | 4.76, 3.93, 3.60 | 8.31, 5.05, 4.34 |
| A memfd | 3.10, 2.44, 2.36 | 7.66, 4.44, 4.21 |

## A second round: storage servers

We then tried some 35 more servers and runtimes, most of them for storage, from Debian and conda-forge. Ceph, SeaweedFS,
MySQL, Samba, Galera, Spark and Ray were among those that ran at once. The failures fell into a few kinds:

| Programs | Cause | Change |
| --- | --- | --- |
| nginx's stock site | It binds `[::]`, and does not fall back. | [IPv6 sockets](../network/ipv6-sockets.md) |
| MongoDB, Mono | They choose their own addresses. | [Roaming](../machine/roaming-processes.md) |
| .NET | It times its own computing. | [Slow clock reads](timing-free-work.md) |
| GlusterFS | `trusted` attributes | Those, for root |
| NFS-Ganesha | It opens files by handle. | A handle is an inode number. |
| Five init scripts | Their accounts were missing. | A longer fixed list |
| stress-ng's `tmpfs` | The host refused a mapping before we did, which ended the worker. | A limit of 64,000, and a check for a full worker at each call |

The host's own accounts would cover every package. But `/etc/passwd` would then differ between machines that have the
same programs, and most programs read it. We kept the list.

Ganesha and Samba change the ids of one thread at a time, and our ids were the process's. No run went wrong, but a switch
of threads in mid-request would have given a file the wrong owner. Moving the ids to the thread would have touched some
90 uses, many with no thread at hand. Instead the process holds the ids of the last thread to make a call, and a thread
whose ids were displaced puts them back at its next. Others pay one test of a flag.

We left TCP urgent data and TTL alone, since none of these programs needed either.

## Loops that wait while they count

A loop with no calls is set aside only if it changes nothing. Waiting on a flag works in C, Go, Python and dash. It does
not in Java or node, or in bash, nor in any loop that counts its rounds. The JVM's interpreter counts a loop's rounds, asks
another thread to compile it, and goes on counting, so that thread never gets the core. With `-Xbatch`, which waits for the
compiler, the loop ends at the setter's time.

We guessed that giving the core to a thread as it is woken from a futex, as Linux often does, would let the compiler
finish first. We built that, and both Java and node still spun, so we dropped it.

Taking the core away after some real time would end all such loops, but at a count that depends on the host. We kept the
failure, which names `cpu: measured`, rather than give up a repeatable digest unasked.

## A false alarm

The scan for stray pointers failed for NATS, git, HAProxy and MariaDB after a restore, on words such as `0x70dbd880`. We
took them for stale addresses of the worker's heap, which lies there. They were the time: 1 January 2030 is 0x70dbd880
seconds. Passing every word within a day of it would hide real pointers to 169 KB of the heap, so the test program's heap
now skips those addresses, and the scan passes only the gap.
