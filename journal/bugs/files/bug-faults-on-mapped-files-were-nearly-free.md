# Faults on mapped files were nearly free

**How it showed.** Under `cpu: modelled`, the first store to a cached page of a mapped file took under 1 ns, and about 2 µs natively. Loads were free too.

**Found by:** a reading of the manual for limits that excuse a wrong time (model-run).

**Cause.** Only a use that had to wait, or to make a page dirty, entered the kernel, and that cost no more than a plain call.

**Fix.** Each mapping of a file of data keeps the pages that Linux would have in its page tables, and the first use of any other enters the kernel. A load maps in
the 64 KiB round it. The fault costs `page_touched`, and each page `page_freed`. A store to a shared page that is clean, or new to the mapping, is a fault of its own.
Calls and populating pay the same.

Natively, on ext4 on a busy machine, for each of 8,000 pages (medians of five):

| First use | Native | As a share of a private page's first write | The model's share |
| --- | --- | --- | --- |
| A private page's first write | 2.6 µs | 1 | 1 |
| A load | 0.8 µs | 0.31 | 0.26 |
| A store | 3.1 µs | 1.17 | 1.2 |
| `MAP_POPULATE` | 1.0 µs | 0.37 | 0.26 |

**Tests.** `test_the_first_use_of_a_mapped_files_pages_takes_time` and `test_a_cached_page_of_a_mapped_file_faults_once`.

**Failed tries and cost.** None failed. Prices were borrowed rather than added, so that profiles keep their form. The host takes a fault for each 64 KiB that a mapping
first reads.

**Shared memory and installed files.** Loads from these stayed free at first, and stores to shared memory were [estimated](../kernel/bug-work-on-many-pages-is-free.md). Now their mappings keep
`PageTables` too, a forked child and each `shmat` have their own, and the estimate is left to private pages. Tests: `test_the_first_loads_from_an_installed_file_or_shared_memory_take_time` and the three after it.

- Watching every page made 300,000 stores all over 8 GiB take 20 s of real CPU time and not 1, as the host ran out of mappings again and again. So past 4,096 runs of pages only one page in each 1,024th of the file still faults.
- The translator makes a page read-only in the mapping through which its code is written. That would have opened it to loads, at times that do not repeat, so a closed page is left alone.
- Drawn stores, loads, calls, holes, truncations, forks and rewritten code in all four kinds of shared memory gave one result under random cuts, isolation, stepping and a restore.
- PostgreSQL was thought to be too quick for want of these faults. They added 0.7 µs of system time to a TPC-B request and 10 to a sum of 100,000 rows, under 1% of each, so that guess was wrong.
- Filling shared memory in order takes about twice the real time.

**Still open.** Faults on programs and libraries are free beyond those of the smallest program, which `exec` and `exit` stand for (`test_the_first_use_of_a_programs_own_pages_takes_time`).
A forked child's faults on files on the disk [have been mended](bug-a-childs-file-faults-were-free.md).

Watching the loader's mappings as well was built and dropped. It mended a library's data, but not its code or the program's own pages, and charged `/bin/true` 4% twice over, since `exec` stands for those faults.
Code cannot be watched in this way: it runs from translations that processes share, and when one is made does not repeat.

`test_the_stores_clients_notice_a_wrong_value` began to fail once this release's prices had changed, and its clients no longer write. A review found the old test wrong: a write may mend the value
before any client reads it. On 0.4.0 it fails with one of seeds 1 to 8, and the new form with none.

**Tries at breaking:** by a tester of the fix, model-run. Nothing broke. Thirty-one uses of a fresh mapping, cached and not, shared and private, answered as in a VM: robust and priority locks, stacks
of threads and signals, `execve`'s strings, direct reads, truncation. Only `process_vm_readv` and `process_vm_writev` were not compared, since neither kind of guest has them. In 24 guests, four threads each drew 500 uses of one file,
some with little memory and a failing disk, and a restore changed no time or answer. SQLite with `mmap_size` and Java's mapped buffers kept every commit through four kills.

**Tries at breaking the part for shared memory:** by a tester of the fix, model-run. It made [a checkpoint just after a fork](../kernel/bug-checkpoint-finished-a-fork-early.md) change a result, and [a kill delay the next start](../kernel/bug-kill-delayed-the-next-start.md).
Both are mended. PostgreSQL, Java with ZGC and G1, Python's `multiprocessing`, drawn uses of mappings, code run through a second mapping, and scattered stores past the thinning each kept their digest through about 20 restores.
Go, node and a forking Redis did through 5 to 10. A mix kept its own across two lost hosts and from a shared warm-up. Thirty guests that stored all over large mappings ran in one worker.
