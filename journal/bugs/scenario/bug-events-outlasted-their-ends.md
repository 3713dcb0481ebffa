# A throttled link and a slowed CPU outlasted their events

**How it showed.** With no warning:

1. An access link that was throttled to 500 kbit/s `for: 1s` stayed so for 9 s. The same event between routers ended on time.
2. A `munmap` of 20 ms, begun under `cpu.speed: 0.01` `for: 100ms`, took 2 s. One that was begun just before a `pause` was done during it.
3. A thread that spun on a flag was charged a pause as CPU time.

**Found by:** a tester of guests (model-run).

**Causes.** Work became time once, at the settings of that instant: a packet as it joined the queue, and a call as it was made. A pause stopped threads'
steps, but not the paying of what they owed.

**Fixes.** A packet takes the bandwidth that its link will have when it starts to be sent. The guest, the port and `trace --format hops` look ahead with one
`BandwidthForecast`, which passes over picks that are still open. A new run marks such changes among their keys, so the hops of an earlier release's run still follow its rule.
A change of speed scales what threads owe, and a pause sets that aside.

The first 0.5 ms of a call's work, which nothing may interrupt, was missed at first: 100 ms at a speed of 0.001 delayed a `munmap` by 511 ms. Now what a core has left of
such work is scaled and set aside too. Cutting it at 0.5 ms of the slowed time was considered and dropped, since a slow guest would wake its threads too soon.

That work was at first still booked as CPU time when it began. A clock that another core might have read could not go back, so after a speed-up CPU time was wrong by up to
0.5 s for each core. Now a call's work and an interrupt's are booked as they pass, before each step or event. Pages that count as paid during a long wait go by the speed at which they were touched.
The open test had expected 73.4 ms of CPU time, which was a guess from the case with one thread. It is 81.4 ms, as only one core has to wake: the code before the fix gave 82.9 when no other
core ran in between, with 1.5 ms for such pages, and 504 when one did.

**Left.** An access link's other settings still go by when a packet joins, as the manual says.

**Tests.** `test_ends_of_events.py`. By hand, the hops of a throttled run from before the fix all matched its trace.

**Cost.** The queued packets of a guest whose link changes count as having seen the future, so a warm-up is less often shared. At first that held for every guest,
which `GoOnFromAnotherRunsWarmUpAsTheyWouldHave` caught.

**Tries at breaking,** by a tester of the fix (model-run). 59 scenarios with random bandwidths, speeds, pauses, kills and picks, VMs among them, were verified and replayed as hops,
and run again on four hosts across a crash. Where nothing was picked, each access hop was checked by arithmetic. One showed [an older bug](bug-kept-packets-beat-an-instants-events.md).
Runs that shared a warm-up had their own digests, and four results of 0.4.0 gave the hops that it gives. No move was forced.

**Tries at breaking the fix for unbroken work:** by a tester of it, model-run. In 90 runs on one to three cores, threads mapped, freed and forked under 50 random pauses and changes of speed,
some with a kill. Each ended on time, and no clock that they read went back. Two also lost a host, and kept their digests.

**Tries at breaking the booking of CPU time:** by a tester of the fix, model-run. Programs that printed their CPU clocks and the times of their profiling signals, under a pause and a change of speed, printed the same through restores and on three hosts.
The test's 81.4 ms was checked against the profile: it is the other case's 73.4 ms and one `core_wake` at that speed.
