# A profiler's signals all went to the main thread

**How it showed.** Go's `TestCgoPprofThread` found no sample of its busy thread. Under `ITIMER_PROF` or `ITIMER_VIRTUAL`, the main
thread took every signal, even while it slept.

**Found by:** a tester of guests who ran Go's tests, and a second who followed the lead (model-run).

**Cause.** A signal for a process asked the main thread first. For a CPU timer, Linux asks the thread that is running.

**Fix.** A CPU timer asks the process's runnable threads in turn, or else the one that last got a core.

**Test.** `conformance.time.profiling_signals`.

**Failed tries and cost.** Asking only the threads on a core starved one of two that shared it: under `cpu: free` the exact timer met the
same slice every time. Turns ignore weights, so threads of unequal `nice` on one core get equal samples.

**Two leads beside it.** Go's `TestTimeVDSO` was [mended later](../machine/bug-samples-fell-on-whole-nanoseconds.md).
The three failures of Linux's selftest `posix_timers` are no bug:
the same three fail on a VM's Linux 6.12.

**Tries at breaking.** By a review of the fix, model-run. Under `cpu: free` a thread that spun for half of the process's time got no sample: it
rests, and so was not runnable. Resting threads now take their turns: `test_a_thread_that_spins_gets_its_share_of_samples`.

**Clock reads took the samples.** Samples were set against true shares for spells of 10 ns to 13 µs. Beside calls and other computing they agreed within 0.08. But
150 ns of computing between clock reads, 85% of the time, got 7% of the samples, and 63% natively. A burst's budget was the time until the timer, and the reads'
own cost was not taken from it. So the timer was always met at a read, with budget to spare. Now each read cuts the budget to the time that is left. Every read at which
that could matter stops the thread, so it does not show where a grant ended. The test is `test_short_spells_of_computing_get_their_share_of_samples`.
Reads in the last 20 µs before a timer take more real time, and modelled digests change.

A tester (model-run) profiled a spinner beside a thread that fills memory and sleeps. The digest held on one, two and four hosts, and through a restore.

**Tries at breaking** the latest fix, by a tester of the fix, model-run: two threads read the clock under timers of 37 and 300 µs, and hashed where the signals came. That was the same with grants cut at random, and the same on one host and on three, isolated, and with a host killed.
