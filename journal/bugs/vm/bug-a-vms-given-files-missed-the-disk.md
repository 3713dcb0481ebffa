# A VM's given files did not keep to its disk's settings

**Showed as:** three ways, with no warning.

- After a `kill`, a mount was read at 49 MB/s where the VM's own ext4 gave 97, on a disk with a latency of 2 ms.
- After a `kill`, files of `/usr` and `/etc`, and every ELF file or script, were read in no time. The manual had made that an exception to "every file is cold".
- Before the first `kill`, a page that had left the cache came back in no time, and `iflag=nocache` made nothing cold.

**Found by:** a tester of [an earlier fix](bug-a-vms-overlay-showed-through.md) (model-run).

**Cause:** reading ahead held up its reader. Whether a file met the disk was decided for the whole file and the whole boot, so that programs could start for nothing.

**Fix:** pages that are read ahead stay locked until the disk answers, as in ext4. What is free is now what is free in a process guest: `execve`, and faults on programs and installed files.
A `read` pays, but for a program's first 16 KiB, which its loader reads. A page that begins warm comes free once. The worker keeps a bit for each, and `POSIX_FADV_DONTNEED` and `drop_caches` spend it too.
Files of `/scenario` lost their pages at each close, and now keep them.

**Test:** `test_reads_ahead_of_a_cold_mount_overlap` and the two after it, and `test_a_mounted_page_that_has_left_the_cache_waits_for_the_disk`.
By hand, 20 MB took 0.206833 s from a cold mount, and just as long from the VM's ext4.

**Failed tries and cost:** sparing every request that began at a program's first page gave `cat` 256 KiB for nothing. An interpreter now starts more slowly after a `kill`, and may meet `disk.errors`, as in a process guest.
