# A deleted timer's signal killed the program after an exec

**How it showed.** A program that blocked its signals and replaced itself died of SIGPROF when the new one unblocked
them.

**Cause.** An exec deleted the POSIX timers, but not their pending signals.

**Fix.** It discards those of the process and of the thread, and keeps all other pending signals.

**Test.** `conformance.process.exec_drops_timers_signals`.

**Failed tries and cost.** None.
