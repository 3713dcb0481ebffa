# A deleted timer's signal killed the program after an exec

**How it showed.** A program that blocked its signals and replaced itself died of SIGPROF when the new one unblocked
them.

**Cause.** An exec deleted the POSIX timers, but not their pending signals.

**Fix.** It discards those of the process and of the thread, and keeps all other pending signals.

**Test.** `conformance.process.exec_drops_timers_signals`.

**Failed tries and cost.** None.

**Tries at breaking it.** Timers for the process and for a thread, live and deleted, beside a `kill` with the same
signal and an alarm, with the exec in either thread. What stayed pending matched a VM guest.
