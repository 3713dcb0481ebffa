# Alarms that were slow to arrive overflowed the worker's signal stack

**How it showed.** Threads that shared a lock under `cpu: measured` killed their worker with `SIGSEGV` when the run was under `strace -f` on a
busy host. When a tracer held up each alarm for 300 µs, the run failed as "workers keep dying". The busy host alone did not do it.

**Cause.** The alarm that ends a short burst was periodic, every 250 µs, and no signal is blocked in a handler. If delivering one took longer than
that, the next came on top of it before its handler had begun, and so on.

**Fix.** The alarm rings once, and its handler sets it again, 16 times at most. After that a call or the tick ends the burst.

**Test.** `tests/e2e/test_slow_signals.py`.

**Rejected.** Blocking the alarm in its handler would spare the stack, but such a host would then run nothing but handlers.

**Cost.** One more system call for each alarm, which is not charged to the guest.

**Tries at breaking:** its test passed 40 times in a row, with up to 490 threads waiting for 32 cores. A reading found no way for a ring to outlive its burst.
