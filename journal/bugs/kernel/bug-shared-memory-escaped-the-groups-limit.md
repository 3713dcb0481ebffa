# Shared memory did not count against a control group's limit

**How it showed.** It was found by reading, and has not been seen under a real limit.

**Cause.** An agent took only `anon` from `memory.max`. Guests' memory files are charged as `shmem`, and Linux cannot drop them either. So the agent
would offer room that it lacked, and miss a shortage until Linux killed a process.

**Fix.** `shmem` and `pagetables` count too.

**Test.** `ControlGroups.SharedMemoryIsTakenButTheCacheIsNot`, on a mock of the group's files.

**Looked at with it, and found sound.** Each was tried on real agents, and all but the booking have a test of one case.

| trial | outcome |
| --- | --- |
| One, two and all of three hosts were shown no free memory in mid-run | The guests moved to the others. With none left the run failed as `does not fit`, and `resume` completed it. The digests were right. |
| Two or more of three to five disks were rolled back under a live coordinator, with 24 seeds | None hung: each ended within 5 s and passed `verify`. Six completed, and 18 had lost both copies of a pack, and said so. |
| Seven kinds of cut of 2.6 s and a pause of 5 s, with a timeout of 6 s, with and without idle hosts | No recovery, and the right digest. |
| A command was cut off from the host that it had booked | Others avoided the host at 26 s and took it at 31 s. The first run went on when the cut healed; it books again only at its next plan. |
