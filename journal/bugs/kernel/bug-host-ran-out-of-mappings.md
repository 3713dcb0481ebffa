# Moved and watched pages used up the host's mappings

**How it showed.** 200 guests that called `realloc`, or one with code on every other page, aborted the worker again after
every recovery.

**Cause.** The host keeps a moved range as a mapping apart, where our table joins it. Each run of write-protected code takes
two more, with no limit.

**Fix.** Private memory of up to 4 MiB is moved by copying. The worker asks the host for its true count after every 1,800
changes or so, and guests move out by that. Protected runs are limited, and further pages check themselves.

That left a process which is already outside the worker: one that moved 65,630 read-only pages side by side failed the run. A host process
now asks for its count too, more often as the room shrinks. When what the host has not joined takes half of the room, the process
saves its memory and restores it in place. Copying every kind of range would not have been enough, since the host also keeps apart
neighbours that were first written to apart.

**Test.** `tests/e2e/test_guest_memory_limits.py`, and `test_a_process_can_move_more_read_only_ranges_than_the_host_has_mappings`. With a
restore in place forced at every fifth mapping call or so, 188 conformance tests passed and the ZooKeeper example kept its digest.

**Cost.** A small `mremap` copies its touched pages. A process that is restored in place holds its pages twice meanwhile, and no
longer shares them with its forks.

**Tries at breaking it.** An isolated process that moved 65,630 read-only pages side by side ended its worker each time, and the run failed. Without `isolate` that many
passed. That was before the restore in place.

**Tries at breaking:** 70,000 such moves, beside a forked child, generated code, a protected page and a thread that stored to shared memory and to a mapped file between syncs, kept every
byte. They gave one result in every variation, under `modelled` and `free`.
