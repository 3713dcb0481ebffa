# Moved and watched pages used up the host's mappings

**How it showed.** 200 guests that called `realloc`, or one with code on every other page, aborted the worker again after
every recovery.

**Cause.** The host keeps a moved range as a mapping apart, where our table joins it. Each run of write-protected code takes
two more, with no limit.

**Fix.** Private memory of up to 4 MiB is moved by copying. The worker asks the host for its true count after every 1,800
changes or so, and guests move out by that. Protected runs are limited, and further pages check themselves.

**Test.** `tests/e2e/test_guest_memory_limits.py`.

**Cost.** A small `mremap` copies its touched pages. One process that moves over 65,000 read-only or file ranges side by side
can still pass the limit.

**Tries at breaking it.** An isolated process that moved 65,630 read-only pages side by side ended its worker each time, and the run failed. **That is open,** and
`test_moving_more_read_only_ranges_than_the_host_has_mappings_ends_in_the_program` is an expected failure. Without `isolate` that many passed. No mend was built.
