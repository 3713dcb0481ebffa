# Full pipes and Unix sockets exhausted a guest's kernel and failed the run

**How it showed.** About 40,000 full Unix sockets, or 8,000 pipes of 1 MiB, filled the 8 GiB arena, and the worker aborted. A
guest's `memory` did not count them.

**Cause.** Each had a limit, but nothing limited all of them together.

**Fix.** As on Linux, a user's pipes may have room for 64 MiB, after which new ones hold two pages and none may grow.
`BufferMemory` counts what pipes and Unix sockets hold against `memory`, so the OOM killer acts. It also acts at 6 GiB, whatever
`memory` is, with a warning that names that limit. It kills one process, and lets that one's buffers go before it chooses another.

**Test.** `a_users_pipes_may_not_all_be_large` and `filling_sockets_runs_out_of_memory` in `test_sockets_beside_linux.py`, which
also run in a VM. Reaching 6 GiB takes as much of the host's memory, so that was done by hand: the killer acted, and the worker
went on.

**Failed tries and cost.** None was tried. A guest whose processes nearly fill its `memory` can now be killed for its buffers.
The arena [has since learnt](../cluster/bug-arena-kept-freed-blocks-for-one-size.md) to reuse a freed block for another size.

**The limit of 6 GiB** killed a process that Linux, with 16 GiB, would have left alone. The arena cannot grow: a search of the addresses around
the slots found gaps of just 8 GiB that are no power of two from a program's. So past 1 GiB, the bytes of further pages and messages go to a scratch file,
which checkpoints save like any other. Only their records still count towards the 6 GiB. The tests are `test_sockets_may_hold_most_of_a_large_memory`,
whose zeros take no room in that file, and `test_what_the_arena_has_no_room_for_comes_back_whole_after_a_crash`. 7 GiB of other bytes came back whole, by hand.

**Tries at breaking.** 2,000 rounds of pipes, FIFOs, splices and sockets that hold themselves left no charge and none of the user's room
for pipes behind, and nor did a `kill` with 40 MB queued. `MemAvailable` fell by 41.0 MB for those, and by 41.8 in a VM.

A tester of the scratch file (model-run) made 6,000 random writes, reads, splices, tees and peeks past the first GiB, with a `kill` and a 1 MiB disk. All bytes were right.
When that file was overwritten or removed, the run recovered with the same digest.
