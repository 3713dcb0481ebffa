# Torn writes, flipped bits and failed syncs

## The problem
A `kill` left each file as some sync had seen it, so a store with no checksums passed every test. A VM was no better: its disk kept each
request whole, and ext4 hides an append until its commit. Nobody could make a torn log.

## Tearing in a process guest
The undo log knows which bytes differ from the disk, but for a mapping it saves stretches whose sizes change after a restore. So the
sectors to tear come from `ChangeAges`, which repeats, and each one's fate is a hash of the seed, the instant, the inode and its number.
No order of visiting can change that.

Finishing a step of the undo log for each run of kept sectors would be the least code. A gigabyte has half a million such runs, each with
its own writes to the host. We set the unsynced bytes aside instead, roll back as usual, and mix the two in chunks of 64 KiB.

## Tearing in a VM
We weighed three designs, and built the third.

- Tear the requests since the last flush. That misses everything in the page cache, and ext4 would hide torn appends.
- Tear the dirty pages from inside the kernel, and then sync. That misses the pages of a sync that is waiting for its flush, which is
  where a store that syncs each write spends its time.
- Do both at the disk. The worker keeps what each unflushed write replaced. At the kill the kernel runs on, unseen, and syncs, with
  its flushes no longer counting. Then the worker puts back the lost sectors.

Only the contents of files may be torn, or the file system would not mount. Requests do not reliably say which they are, so a line in
ext4's allocator tells the worker. The worker also wipes newly allocated sectors. Otherwise a lost sector would show a deleted file's
bytes, perhaps valid records of an older log, which ext4 never does and a sound store need not survive.

The price is that a VM keeps all its unsynced names, as if ext4's timer had just fired.

## Flipping a bit
A write from init would move the file's times, wake its watchers and dirty a page, and saving that page would save its unsynced
neighbours. So the kernel flips the bit in the cached page, and the worker flips it on the disk. A process guest flips it in every
version that its undo log holds, since which versions it holds depends on restores.

Both kinds share the code that expands the wildcard and draws the places, so equal files are struck at equal places. What was hit goes
into the records as notes, so it is in the digest and survives an interrupted run.

## A failed sync
Linux marks a page clean when its write fails, and the next `fsync` succeeds: PostgreSQL's "fsyncgate". `failed_sync: clean` does that.
It is not the default, since earlier releases promised that a sync which succeeds has saved its pages, and since the guest must then keep
an undo log even if it is never killed: a failed page that leaves the cache goes back to its old bytes.

The first version told a failure only to the first sync that asked. Four processes, each with its own descriptor of one file, then lost up to 11
of about 460 confirmed records, in six guests of eight, and none in a VM: one process's sync failed another's page, and the other's sync succeeded.
`syncfs` was never told at all. `WriteFailures` now keeps Linux's accounts. That left one record lost, whose page failed during its sync's flush,
so a sync asks at its end, as ext4's does.

## How we know
`files/test_disk_faults.py` runs each in both kinds of guest, the VM being the oracle for failed syncs. It checks the share of kept sectors
against the binomial law, and that no sector holds anything but its old or its new bytes.

A review ran logs that sync by `fdatasync`, `msync`, `O_DIRECT` and io_uring under drawn kills, crashes, pauses and errors, in each mode, with eight
seeds. Nothing confirmed was lost. Its first alarm was the test's own mistake: after a `crash`, it trusted a record that was only in the cache.

## A second tear lost what the first had kept

The outside checker found it, on seed 21170. Sectors that survived a torn `kill` made the file longer, but its undo log kept the size from before, so the next
`kill` cut the file back to that, even after a sync. The log now takes the size that the tear leaves. The test is `test_what_survived_a_torn_power_loss_survives_the_next`.
