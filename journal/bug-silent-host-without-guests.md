# The clock runs on for a moment past a silent host without guests

**How it shows.** No worker waits for such a host, so the coordinator holds them. It did so after a fifth of the timeout: about
60 virtual seconds of a light run by default, and minutes of wall time with a long timeout. Nothing more is saved meanwhile.

**Narrowed, not closed.** Hosts are heard from every 100 ms, and workers are held after 300 ms of silence, whatever the timeout.

**Why not less.** A bound in virtual time needs that host in every round between hosts. It would then be a host with guests in
all but name: each loss would cost a restore, and a run that one host could carry would go at the pace of the slowest link.
This was not built.

**Tests.** `test_a_silent_host_without_guests_stops_the_clock_however_long_the_timeout`, and `..._at_once`, which is expected to fail.
