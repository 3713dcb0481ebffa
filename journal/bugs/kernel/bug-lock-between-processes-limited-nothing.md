# A lock between processes limited nothing on several cores

**How it showed.** Four processes held one mutex for 133 ms in all, within 37 ms.

**Cause.** Bursts were cut short only beside a thread of the same process, so a lock was taken and released within one.

**Fix.** They are also cut short when both processes have shared memory that they could write to. `cpu: measured` had the
same fault, for threads too: see [its own entry](../machine/bug-lock-limited-nothing-when-measured.md).

**Test.** `tests/conformance/time/lock_between_processes.c`.

**Cost.** Such processes change host process every 2 µs of virtual time while two of them compute, so PostgreSQL on several
cores runs more slowly.

**Tries at breaking it.** The same loop under `cpu: measured` showed the fault, as above. Under `modelled`, only its test was repeated, 20 times.
