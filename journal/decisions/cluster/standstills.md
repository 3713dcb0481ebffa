# The time for which the clock stands still

## Problem
As guests got cheaper, checkpoints, start-up, the end of a run and the agents' own work weighed more. We drew each from a
system-wide `perf` profile, cut into tenths of a second. Figures are from single runs on a 32-core virtual machine, whose
hypervisor takes free memory back, so that a fresh GB costs 0.5 s in small pages and 2.6 s in huge ones.

## Checkpoints
The first checkpoint of corvid-wan took 9.9 CPU s, of which zstd had 7.3. We brought back patches, LZ4 and write protection from
[the earlier attempt](cheaper-checkpoints.md), which has each one's own gain. The first checkpoint, to which only LZ4 applies, then
stood for 0.27 s in place of 0.35. What is new:

- Only 16 pages of a busy 2 MiB are protected, as a sample. A fault costs as much as hashing four pages, so protecting a garbage-collected
  heap in full would have made it dearer. A guest's own host processes are watched too.
- A mapped file numbers its changes, unless a mapping can store to it. That is how etcd uses its database.
- **The agent writes the spool.** The earlier attempt had workers write it while they waited, but the worker that holds the run back
  never waits. We built neither a thread in the worker, which makes all its reference counts atomic, nor a fork, which makes every page
  fault. Filling fresh memory costs as much as writing the file, so the agent fills the spool with zeros beforehand.
  Sizing it by all that the first checkpoint held gave corvid-dc 5 GB of it, and 0.3 s more at the end; it now goes by that one's stored size.
- Copying was measured at 2.9 ns a byte, and the pace now assumes 3 in place of 5. So LZ4's larger packs do not make checkpoints rarer.

| One guest with 512 MiB of random bytes; seconds of standstill for each GB, sampled | Workers write | With the spool |
| --- | --- | --- |
| The first checkpoint | 0.87 | 0.83 |
| Six later ones, with everything changed | 0.86 | 0.22 |
| Seven later ones, with nothing changed | | under 0.02 |

Without spare cores, as for corvid-wan on 32, there is no spool: an agent's thread on a worker's core stops all the workers.

### A wrong result
A file learnt that it takes stores from `mmap` of a descriptor and from `mprotect`. Anonymous and System V shared memory passes neither,
so a restore gave it old bytes. The test that varies plans and faults found it. The file is now told by the one function that makes the
host's mappings.

### A watcher that outlived its process
A process's userfaultfd was found by its number, and was closed only when another needed its place. Once the host's numbers had gone round,
a new process took the dead one's for its own, and its first `mremap` ended the worker. We found it by reading, and repeated it with 38,000
forks after 24 large children had ended. It is now closed when its process ends.

### Tries that found nothing
A program changed its mapped heap, bss, break, mapped files and shared memory at random, by stores, reads, aio, `madvise`, `mremap`, holes,
truncation and forks, at fixed addresses too, and through a power loss. It printed the same checksums after killed hosts and resumes, also
with userfaultfd refused, and with interrupts and killed workers at random moments. etcd, ZooKeeper, PostgreSQL, and Redis with `BGSAVE`
and a replica, each kept its digest through three or more restores.

## Permits and polling
With a host that has no guests, workers stood still in each interval for a permit: 0.40 s of a quarter-size corvid-wan's 7.7. The agent
now asks when the permit would last under 40 ms of wall time, which left 0.14 s of 8.2. A run that is hundreds of times faster than real
time is still bound by those round trips.

Beside one computing guest, two agents and the coordinator took 7.9% of a core under `perf`. We had guessed that it was polling. Looking
and waking less often, and reading `/proc` and control groups only when memory could have run short, brought it to 7.3%, while the
guest ran 1.5 times as fast and so needed more commits a second. Most of what is left is syncs, of which three rounds follow each interval.
Commits now spread to 400 ms apart as an epoch ages. Fewer rounds would need another design of the ledger.

Listing a worker's memory files was at first put off for 500 times the wall time that it had taken. On a busy host the agent then missed a
file's growth, and `test_a_file_is_in_memory_only_while_that_pays` failed 25 runs of 80. The cost is now CPU time, of which the first
millisecond is free, and 1 run of 580 failed. Memory is still sampled only every 100 ms, so a shorter peak can be missed.

## The end of a run
Freeing corvid-wan's 7 GB took 11 CPU s, nearly all spinning on the page allocator's lock, which also held up the agents' last reading.
Workers now exit four at a time, and guests' folders are made on eight threads. From the clock's end to the command's it fell from 1.05 s
to 0.85. The lock alone needs about 0.45 s, and the command waits for it, so that it leaves no process behind.

## Start-up
Of corvid-wan's 5.7 s, only 0.4 come before guests run: planning, the results folder, and workers decoding their job. The rest was 105 CPU s
in the first 200 virtual ms: sampling 27, the programs' code 25, page faults 16, Redis's forks 7, translating 6 and the first checkpoint 10.
corvid-dc plans for 0.8 s, and its workers then wait for each other for about 40% of the time, as forks and translations come in lumps.

With all of this release's changes up to then, most of them to sampling and forks, corvid-wan's load began after 2.4 and 2.6 s, against
4.0 s for 0.6.0 in the same minute. Its one checkpoint stood for 0.3 s of the loaded 10.3. A run without checkpoints took 10.5 s, and had
the same digest; on another machine such a pair differed by a tenth the other way.
