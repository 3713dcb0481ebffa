# A `rep` string paid only for its length

**How it showed.** The C library copies 8 to 512 KiB with one. 128 MiB in pieces of 16 KiB took a guest 14 ms a GiB, and Linux 70.

**Found by:** the author of the fix for [streams](bug-large-copies-were-cheaper-than-small-ones.md).

**Cause.** Samples seldom hold a string, so no correction applies to one.

**Fix.** A copy or fill of 4 KiB or more leaves the translations, and its addresses go through a model of the caches that sees all of the
thread's such strings. One that starts in memory, and not where another ended, waits for its first line. Milliseconds for a GiB, natively on a busy machine and as a guest:

| Size of each buffer | Copies of 16 KiB | Fills of 16 KiB | Copies of 8 KiB from random places to one |
| --- | --- | --- | --- |
| 128 KiB | 12; 14 | 11; 14 | 14; 15 |
| 1 MiB | 22; 27 | 11; 14 | 16; 16 |
| 8 MiB | 28; 29 | 12; 14 | 21; 19 |
| 128 MiB | 77; 70 | 62; 70 | 148; 54 |

**Test.** The cases `copy_in_strings` and `copy_scattered_pages` of `test_large_copies.py`, and `tests/conformance/machine/long_strings.c`.

**Tries and wrong guesses.** A limit of 8 KiB missed copies of that size, whose ends the C library moves by itself.

**Cost.** Two exits from translated code for each such string, and 8 KB for each thread that has one. Modelled digests change.

The last row was all 15 to 17 ms. Its fills were at first only 0.56 of native, so a fill's lines from memory now count twice (`fill_in_strings`). Copies
need no such term, so it is a fit, and no model of writing back. Scattered copies are 0.7 of the
least of eight native runs, which ranged from 92 to 199 ms.

**Tries at breaking:** by a review of the fix, model-run. 6,000 drawn strings, of lengths around each limit, ran both ways over five kinds of mapping,
with faults, forks and a timer. Every CPU model gave Linux's registers and memory, and 3,000 of them took the same time in every variation, restores
included.

A second review ran 4,500 more in three threads, over cold, private and `/dev/shm` mappings, and got Linux's answers on one to three cores. That program,
PostgreSQL with a replica, etcd, ZooKeeper, and copying loads in Java, Go and node each kept one digest on one, two and four busy hosts, isolated, without
rewritten calls, under `--strace`, and through a crash and a restore.

After fills were repriced, a tester (model-run) filled 64 MiB in strings under a profiler. The digest held on one, two and four hosts, and through a restore.
