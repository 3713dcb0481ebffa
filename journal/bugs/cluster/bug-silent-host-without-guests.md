# The clock ran on past a silent host without guests

**How it showed.** A light run went on for minutes or hours of virtual time after such a host was paused. Nothing more was saved meanwhile.

**Cause.** No worker waits for a host without guests. The coordinator held the workers once it missed the host, and any such limit is in wall time.

**Fix.** While a voter has no guests, workers need a permit for each interval of 100 ms in which anything happens. The first worker to reach
the end of its permit asks for the end of the next such interval. The coordinator passes the question to those hosts, and permits what all have
answered. An idle stretch still takes one or two exchanges, however long. Leaving the host out lifts its part of the limit, so that still costs no restore.

**Failed tries.** Holding after a fifth of the timeout, and then after 300 ms of silence, only narrowed it. We had thought that a bound in virtual time
needed the host among the relays, where its loss would cost a restore. Through the coordinator it does not.

**Test.** `test_a_silent_host_without_guests_stops_the_clock_at_once`, with one and two hosts that have guests, and with busy and idle guests. Without the
fix the clock went from 2 s to the end of a 5 s run, and to 11,400 s and more in an idle one. The seeded schedules model permits too.

**Cost.** Two round trips for each interval with work. A guest that only wakes every 100 ms for 600 s, with `--hosts 3`, took 0.4 s before and 9 s after, in three
runs each on a heavily loaded machine: 1.4 ms an interval.
A paused coordinator, or a slow sync on a host without guests, now holds the clock too. Runs on one host, or with guests on every host, need no permits.

**Tries at breaking:** twelve seeded runs on three to five agents, one or two of them with guests, busy or idle. Each met five faults: short and long pauses, killed
agents, workers and coordinators, and cuts. The clock never moved during a member's pause, none hung, and all had the right digest.
