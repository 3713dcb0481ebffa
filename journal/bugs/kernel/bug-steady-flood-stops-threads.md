# A flood just under a core's limit stopped every thread

**How it showed.** 1 ms of computing took 412 ms beside 575 Mbit/s of small datagrams, and 11 ms beside 600.

**Cause.** Any gap between interrupts, even of nanoseconds, restarted the count that lets threads run after 2 ms of
flood.

**Fix.** A gap makes up for four times its length, so threads keep a fifth of the core. An idle core starts afresh.

**Test.** `test_threads_keep_a_share_of_their_core_in_a_flood_of_any_rate` in `test_guest_kernel_limits.py`, at 16
rates.

**Failed tries and cost.** The first patch let a gap make up only for its own length. That was dropped on reading: a
saturated server that spends over half its core on packets would have had some of them for free.

**Tries at breaking it.** Two senders flooded one and two cores, steadily and in bursts with gaps of 0.1 to 1 ms. A busy
thread kept 46 to 57% of a core, and a sleeper's longest round was 2.6 ms.
