# Growing stacks, hints, locks on fault and `/proc/PID/mem` differed from Linux

**Found by:** a review of the known issues, and a tester of programs.

| Showed as | Cause | Fix | Test |
| --- | --- | --- | --- |
| A store just below a `MAP_GROWSDOWN` mapping got `SIGSEGV`. | The flag was dropped. | A fault or a call's copy grows it, within the stack's limit and Linux's gap. | `memory/growing_down.c` |
| A hint of 0x50000000, as SBCL gives, was ignored, and `MAP_FIXED` there failed. So were hints from 64 GiB to 1 TiB ignored. | Only `MAP_32BIT` and higher addresses made a process roam. | Any hint that can be followed does, unless it only reserves. | `test_mapping_hints.py` |
| `MLOCK_ONFAULT` held 96 MiB in a guest of 64. | Only whole locks were counted. | So are the pages that faults bring in under a lock. | `test_further_limits.py` |
| A write to code through `/proc/self/mem` gave `EIO`. | It was an ordinary copy. | The page is opened for the copy. | `procfs/memory_past_protection.c` |

**A failed try.** Following the hints of reservations too was built again. Every Go and node program then leaves its worker. Four idle node guests took 4.0 to 4.3 CPU seconds for 2.1 to 2.4,
and the test that Go servers pass no turn counted 423,062 passes. `mmap` promises nothing for a hint, and both runtimes go by the address that they get, so those are still ignored.

**A wrong first fix,** found by a tester of the fixes. A lock on fault was charged for every page that its mapping had ever used, though many had gone, and twice for a private copy. So programs that fitted were killed.
Now pages that were cached before the lock are not charged at all, since our cache does not shrink as processes grow. A guest can therefore still lock up to one cacheful more than Linux allows.

The same tester found that SBCL still did not start: it gives its hint with `MAP_32BIT`, which dropped it. We had not run it. It now compiles and collects under `modelled` and `measured`.

That first fix also counted all locked pages again at each fault, so 40,000 scattered faults took over 90 s. A running bound is kept now, and they are counted only when that passes the limit.
