# One account of room on each host

**The problem.** "Guests' bytes on this disk" had four owners: the store's own count, a walk of its folder for checkpoints, the stocktaker's last look for the copier, and a rule in the guests' kernel that nothing called any more.
The mender and parity knew of no guests at all. Three exception types told a foreseen shortage from a real one, and a real one of a log was a faulty disk.

**Where the account lives.**

| Option | Outcome |
| --- | --- |
| A memory file of the agent's, which every worker gets | Not built. A killed worker would leave its reservations in it for good. |
| An object that is handed to every writer | Begun, and dropped. Parity, sent files and the mender know only a folder, and the old `CheckpointRoom` already ran through eight signatures. |
| A tally in each store's shared header, and a list of the live ones in each process | Chosen. Reservations die with their store, and any writer asks by class with one call. |

Only the store's writers reserve, since only they write up to 32 MiB between two looks. All others ask again for each chunk.
The tally has two counters that only grow. With one that went up and down, a writer could not tell that another had come and gone during its look at the disk.
A worker sees only its own run's store, so the few pieces that it writes itself leave no room for another run's files.

**How a checkpoint gives way.**

| Option | Outcome |
| --- | --- |
| Guests wait until the checkpoint has been dropped | Not built. A worker that waits before the checkpoint's instant keeps the checkpoint from ending, and the pieces of other workers go only by the coordinator's order. |
| A run that cannot repeat keeps no room from its files | Written, and dropped. A large disk would then always be filled to its last 8 MiB. |
| What checkpoints hold counts towards the eighth that files leave | Chosen. Files are then stopped only if they would be without the checkpoint, or if the disk is really full. |
| If that still happens twice in a row, take no checkpoint until twice as far | Chosen too. It costs recoveries, but ends. |

**A surprise.** The seeded test of that last rule failed at its eighth seed with "both copies are gone". An epoch that had run short still committed the checkpoint that was under way.
That made the checkpoint lasting, and pruned the one that the epoch was tidying. Such an epoch now commits none.

**Votes under a quota.** The account cannot see a quota, so a log can take the last byte, and a host that cannot vote cannot help to make room. Each host now holds 1 MiB in a file with no name.
At first that was to serve on every full disk. But a disk that others have filled may be freed again, and a detached run waits for that only if the host is left out. So such a host still is, and a run that fails by it has the cause `full_disks`.

**Inodes** count as 256 KiB each once fewer than 128 are left. Counting them always would have shown an eighth of the room on an ext4 that was made for large files.
