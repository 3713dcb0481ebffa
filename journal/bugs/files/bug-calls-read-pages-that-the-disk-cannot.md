# A call got the bytes of a mapped page that the disk failed to read

**How it showed.** With `disk.errors` at 100%, a process guest wrote an uncached page of a mapped file to a pipe, and all 4,096 bytes went.
Linux gives `EFAULT`. So a program that serves its files in this way never met the fault.

**Found by:** a reading of the manual for limits that excuse a wrong answer (model-run).

**Cause.** The call had its effect at once, and only then asked the disk.

**Fix.** The disk's model knows at once whether a request will fail. So a copy submits the reads as it borrows the pages, and gets only those before the first
that fails. The call still waits afterwards, for a failure too. A private mapping's own pages are not read. `MADV_POPULATE_*` and `mlock` now wait for their
reads, and so can fail as well.

**Tests.** `test_a_call_gets_no_bytes_from_a_mapped_page_that_the_disk_fails_to_read` and `test_a_call_stops_at_the_mapped_page_that_the_disk_fails_to_read`,
which pass on a VM's Linux too. There, `mlock` of such a page was still running after 58 s; a process guest gives `ENOMEM`.

**Failed tries and cost.** None failed. Reads go 128 KiB at a time, since in one long read a page that later ones pushed out of the cache would look like a
failure. Digests change for guests that hand uncached pages to calls.

**Second fix.** The call's effect, such as a packet, still came before the disk's answer. With a latency of 1 s, a datagram left after 0.7 ms. Now `write`, `send`, `vmsplice`
and their kin wait for their bytes first. A stream takes 64 KiB at a time, and goes on even if it is nonblocking, since a short count would tell the program that it is full.
A write that waits so keeps its file's turn, as Linux keeps the lock, but gives it up if its process is stopped.
`test_a_datagram_waits_for_the_disk_to_read_its_bytes` and `test_cold_sources.py` run in a VM too. Every write of a guest that maps a file of its disk now looks up its buffer's regions.

**Third fix.** A path was still used at once, so a folder appeared a second before its name had been read. The table of calls knows which arguments are strings. Those that begin in
a mapped file are now read before the call's first attempt, which waits for them. The tests of paths in `test_cold_sources.py` add signals, a kill, a pause, a failing disk and a restore.

**Still open.** Any other argument in such a page, such as a structure or a queue's message, is used at once: its length is known only to its call. So are the bytes of a write to a file past
half the cache's size. Each has an expected failure in `test_cold_sources.py`.

**A failed try at the large write.** We wrote it 64 KiB at a time as the disk read them, keeping the file's turn. Of 48 MiB at 10 MB/s, the last byte then appeared after 9.5 s, as in a VM, and not after 3.0 s.
But only writes wait for that turn. An `lseek` on the same descriptor in the middle left a file of 36 MiB, and an `ftruncate` left zeros where Linux leaves an empty file.
Wrong bytes are worse than early ones, so it was dropped. Every call that changes a file or its position would have to wait for the turn.

**Tries at breaking:** by a tester of the fix, model-run. In 24 guests, threads handed mapped pages to calls, most of them while a fifth of the disk's requests failed.
None hung, and a restore changed no answer.

By a tester of the wait for paths, model-run. `execve`, `rename`, a path across two pages, a FIFO with an alarm, a kill and another thread's exit gave a VM's results, and restores
in the wait changed no digest. If the file is truncated in the wait, a process guest gets `EFAULT` where the VM's call won the race.
