# An off-CPU profile lacked most of the run queue's time

**Showed as:** for etcd on two cores, `run_queue_ns` was 39 ms and the profile had 3.8 ms. On one core they agreed.

**Found by:** a tester of faults, checks and studies (model-run).

**Cause:** a thread counted as running once it was given a core, although it still waits for that core to wake.

**Fix:** the sampler counts that wait too. The profile now has 38 ms.

**Test:** `test_a_profile_has_the_time_that_threads_wait_for_an_idle_core_to_wake`.

**Failed tries and cost:** counting from when the core was given doubled the figure, since the waker's own call had yet to end.
