# A profiler's signals all went to the main thread

**How it showed.** Go's `TestCgoPprofThread` found no sample of its busy thread. Under `ITIMER_PROF` or `ITIMER_VIRTUAL`, the main
thread took every signal, even while it slept.

**Found by:** a tester of guests who ran Go's tests, and a second who followed the lead (model-run).

**Cause.** A signal for a process asked the main thread first. For a CPU timer, Linux asks the thread that is running.

**Fix.** A CPU timer asks the process's runnable threads in turn, or else the one that last got a core.

**Test.** `conformance.time.profiling_signals`.

**Failed tries and cost.** Asking only the threads on a core starved one of two that shared it: under `cpu: free` the exact timer met the
same slice every time. Turns ignore weights, so threads of unequal `nice` on one core get equal samples.

**Two leads beside it.** Go's `TestTimeVDSO` still fails. It needs a sample from the few instructions before or after a clock read,
and a guest takes signals only between bursts. The manual now says so. The three failures of Linux's selftest `posix_timers` are no bug:
the same three fail on a VM's Linux 6.12.
