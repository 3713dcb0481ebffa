# `core_at` changed the run

**How it showed.** Times moved by up to a seventh, and the digest with them.

**Cause.** It was one of the kernel's timers, and the next of those ends a burst.

**Fix.** The guest's loop keeps that instant apart, and treats it as it does a horizon, which no guest can see.

**Test.** `tests/e2e/test_core_at.py`.

**Cost.** None measured.

**Tries at breaking it.** Go, Java, node and Python on two cores each gave one digest with and without `core_at: 40ms`, on three workers and on one.
