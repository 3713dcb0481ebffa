# A profiler's samples after a clock read fell on the same few instructions

**How it showed.** Go's `TestTimeVDSO` found none of 500 samples in `time.now`.

**Found by:** a tester of guests who ran Go's tests (model-run).

**Cause.** A clock read near a timer cuts the thread's budget to the time that is left, which was taken in whole nanoseconds. A loop with 3 ns of computing after each read could
then stop at only three places. The entry of `time.now` was not one.

**Fix.** The budget allows for the fraction of a nanosecond that the clock has already gathered.

**Test.** `test_samples_after_a_read_are_not_kept_to_whole_nanoseconds`: 13 of 23 places get samples, where 3 did. Go's test, run by hand, passes under `modelled` with two samples there.
Under `cpu: free` computing takes no time, so it gets no samples and that test fails. Under `measured` it had not ended after 40 s on a busy machine, before the fix.

**Wrong guess and cost.** We had blamed the rule that a signal comes only at [a stopping point](../../../docs/internals/translation.md#where-a-thread-stops). That still moves a sample to the end of its straight run of code. Modelled digests change.

**Tries at breaking,** by a tester of the fix (model-run): a program that hashes where 700 samples fall kept its digest through a host's crash.
