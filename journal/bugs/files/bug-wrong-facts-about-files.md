# Guests were told wrong facts about files

Hard links between folders are open, and so are the cases at the end.

**How it showed.** In a process guest, with no warning:

- `mincore` called untouched memory and an uncached page of a file resident.
- `wchar` in `/proc/self/io` stayed at 0 after a write.
- inotify reported a write under the name of another link, which was looked up later.
- `IN_CLOSE_WRITE` came while the file was still mapped.
- A guest's own sparse file showed no holes, so `du` contradicted `df`.
- Two hard links to a file of the host are two files with one link each. A VM sees them so too.

**Found by:** a reading of the manual for limits that excuse a wrong answer; the holes by a tester of guests (both model-run).

**Cause.** Each was left out by design. `mincore` and the counters gave constants, inotify knew a file by one name, blocks went by the size, and a host's file is
known by its path.

**Fixes.**

- `mincore` goes by the guest's cache, its room in memory and its counted pages. Stores to a memfd or to shared anonymous memory are not seen, so there a page is
  resident if it has been populated or holds anything but zeros. The host's page tables could say more, but a restore changes them.
- Threads and processes count their reads and writes, and a parent takes on those of the children that it waits for.
- An open file keeps its own name, which follows renames. So `/proc/PID/fd` and `maps` are right too.
- A mapping holds its file open. As on Linux, that also keeps its `flock`, and the room of a deleted file.
- `st_blocks`, `SEEK_DATA` and `SEEK_HOLE` go by the disk's record of pages.

**Hard links stay open.** A right answer is itself the host's own state. The count of links takes in those that no guest can see, such as a backup
made with `cp -al` in mid-run. Whether two equal files are one differs between hosts with the same packages, as after `rsync` without `-H`, and the scenario's files
are sent one by one. So either results would depend on placement, or hosts would have to agree on links, and runs that are sound today would fail.

We then built it for process guests, with the host's inode number and count of links, and the test passed. One scenario on the same bytes gave three digests: as it was, after a link was made
outside the guest's sight, and after the file was replaced by a copy. Without the change it gave one. A made-up inode number would hide the third but not the second, so it was dropped.

**Links within one folder were then built.** They need no search and no count from the host: the folder's own listing shows them, and hosts compare that answer like any other. A backup by `cp -al` changes nothing.
Programs and the host's packages are left out, since a copy of `/opt` without `rsync -H` would otherwise bar a host that works today. Two wider rules were weighed:

- Searching upwards until all names are found. Cargo links each program into a second folder, and `scp` does not, so the commonest way to deploy would make hosts differ. A link into a cache would cost a walk of the whole home folder.
- Knowing a file by the first name under which the guest met it. The answer then depends on the guest's history, so hosts have no common question to compare, and the count of links is still unknown.

**Tests.** `test_file_facts_beside_linux.py`, where that of hard links between folders is an expected failure; `conformance.memory.resident_pages`, `conformance.files.open_names` and
`conformance.files.holes`. `test_random_uses_of_a_mapped_file_repeat_and_hide_no_data_in_holes` draws calls on a failing disk through two kills and a restore.

**Tries at breaking:** by a tester of the fix, model-run. Twenty-two cases of names, locks, holes, residency and counters ran beside a VM, with `cp` and `tar` of a sparse, mapped file.
They showed that [a program took another link's name](../kernel/bug-program-took-another-links-name.md), and a reading that [each seek counted the file's blocks](bug-seeks-counted-a-files-blocks.md).
No hole hid data in 24 random runs against a model, before or after a `kill`.

**Still open.** `mincore` misses anonymous memory that has only been read: the host gives such a load its page of zeros unseen, and a restore forgets it.
`test_mincore_shows_anonymous_memory_that_has_only_been_read` is an expected failure. Asking the host's page tables was built, and passed that test. But a guest that read a page and slept then saw it
as resident in a plain run and not after a host's crash, so it was dropped. Snapshots, forks and moves would all have to carry such pages, and none of our own reads could add one.
It also misses a shared page that holds only zeros, which is an expected failure in `test_remaining_memory_differences.py`. [Holes in `/dev/shm`](../kernel/bug-holes-in-memory-did-not-show.md) are mended.

**A try for shared pages of zeros under `cpu: free`.** Making each first store to shared memory enter the kernel was built, and `mincore` then saw such a page. But every entry has a price, so filling 256 MiB took 33 ms in
the model whose computing takes none, and 1.7 times the real CPU time. It was dropped.

Under the other models, such pages are missed only once a mapping's [faults are estimated](bug-faults-on-mapped-files-were-nearly-free.md):
`test_mincore_shows_very_many_scattered_shared_pages_of_zeros` is expected to fail.
