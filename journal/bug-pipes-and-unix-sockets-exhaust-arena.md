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
The arena [has since learnt](bug-arena-kept-freed-blocks-for-one-size.md) to reuse a freed block for another size.

**Open.** Linux with 16 GiB would hold more than 6. A larger arena would move every guest's addresses, which was not tried.
`test_sockets_may_hold_most_of_a_large_memory` is expected to fail, and is run only with `--runxfail`.

**Tries at breaking.** 2,000 rounds of pipes, FIFOs, splices and sockets that hold themselves left no charge and none of the user's room
for pipes behind, and nor did a `kill` with 40 MB queued. `MemAvailable` fell by 41.0 MB for those, and by 41.8 in a VM.
