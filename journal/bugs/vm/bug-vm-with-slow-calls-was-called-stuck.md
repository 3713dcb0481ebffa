# A VM whose system calls were slow was called stuck

**Showed as:** a loop that made, filled and removed shared memory "computed without its clock moving", though the clock moved.

**Cause:** a VM told its worker the time only once in each simulated millisecond. That is 2,000 calls, each of which can take a long
while in real time.

**Fix:** it also does so at the first move of its clock after 100 ms of real time. That is like any other end of a grant, which no
guest can see. Loops of large `mmap`s and of 20,000 socket pairs were tried too, and were not called stuck before or after.

**Test:** `test_a_vm_whose_calls_are_slow_is_not_called_stuck`.

**Failed tries and cost:** none failed. Each move of the clock reads one of the host's.

**Tries at breaking:** by a tester of the fix, model-run. Loops that start programs, copy 60 MB in `/dev/shm`, or populate 100 MiB
ran for 22 s under a `--stuck-timeout` of 10 s. None was called stuck. For the last, the progress line still said that the guest
had been computing for 20 s.
