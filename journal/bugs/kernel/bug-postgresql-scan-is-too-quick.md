# PostgreSQL's scan seemed more than 1.7 times too quick

**How it showed.** A sum over 100,000 rows was recorded at 3.8 ms natively and takes 2.1 ms in a guest, so `benchmarks/accuracy/servers.py`
failed its bound against that figure.

**Cause.** The native figure is of a busy machine. On one, 2,100 such queries in `postgres --single` had two usual times, 3.0 and 5.1 ms,
probably as the core's other thread was idle or busy. The least was 2.96 ms, and a guest takes 2.1 ms for the same script: 0.7 of it.

**Wrong guesses.** We blamed the bandwidth of the scan. But the table is 3.5 MB, which takes 0.12 ms even from memory, and
[charging for streams](bug-large-copies-were-cheaper-than-small-ones.md) did not move the time. Nor did charging for first writes to shared memory.
No price was bent to fit this row.

**Test.** `test_postgresql_scans_within_the_stated_bound_of_its_native_time` holds the guest against that least time.

**Tries at breaking:** a review measured the least of 1,500 such queries afresh on a busy machine: 3.13 ms, with a median of 4.4. That bears the figure out.

**Measured again** on an idle machine, the native server takes 3.4 ms for each query, which is 1.57 times a guest's time. The row in `docs/accuracy.md` now has that
figure. Only the native figure changed: a guest is no slower than it was.
