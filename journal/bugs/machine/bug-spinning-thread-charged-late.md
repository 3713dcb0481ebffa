# A spinning thread was charged late or never

**How it showed.** A CPU timer of 1.1 s fired after 2.14 s, and a child that spun for 4 s had used 3.

**Cause.** A skipped loop was charged only when its rest ended, and rests double.

**Fix.** Resting threads are charged their core's idle time before every step and event. Several on one core share it to the
nanosecond, so that the number of steps does not show.

**Test.** `tests/conformance/time/spinning_is_charged_at_once.c`.

**Cost.** None measured.

**Tries at breaking it.** Three threads spun for 0.2 s on 1, 2 and 4 cores, and were charged 0.2, 0.4 and 0.6 s; pinned to one core, 0.2. Under
`cpu: free` on two cores they were charged 0.33 s once. All repeated across restores. That shortfall did not come again: threads and
processes, started together or apart, stopped and continued in turn, on six seeds, always came to 0.400 s. But under `free` the shares were uneven:
0.1, 0.1 and 0.2 s, since a resting thread kept to one core. Now they pool their cores, if each may use them all
(`test_free_spinners_share_their_cores_by_weight`). If one of them is pinned, all still keep to their own.

A review of that fix, model-run, got even shares for three and five spinners, and the right ones for one that began late. But under `free` a spinner
at nice 19 got as much as the others, where `modelled` gave it 2%. They now share by weight, up to a whole core each.

**Beside a thread that makes calls.** Under `free`, a thread that ran took its core from resting ones: beside two of them on two cores, it got 400 ms of 800, and not 267.
Now a thread that is found in the same spin again does not rest if there are too few cores and some thread has made a call in the last 200 µs. It keeps its core for as long as it would have
rested, up to 50 µs, and the scheduler shares the cores as usual. So it slows the others, as on Linux, and such digests change. The test is
`test_free_spinners_share_a_core_with_one_that_makes_calls`.

A review of the weights (model-run) changed the nice values and policies of three and five resting spinners on three cores, eight times. The shares were
right and added up each time, and repeated across cut grants and restores.

**Tries at breaking** the latest fix, by a tester of the fix, model-run: free spinners beside calls, sleeps and yields took no more real time than in 0.4.0, and their results were the same on one host and on three, isolated, and with a host killed.
Beside one on the same core, a `sched_yield` now takes a turn of 50 µs, and not 0.5 µs.
