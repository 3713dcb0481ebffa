# A write that was reported as cancelled had landed

**Showed as.** A child submitted a direct write to a shared ring and exited. Its parent was told `ECANCELED`, and the bytes were in the file.

**Found by.** A tester of programs, beside a VM.

**Cause.** A process's end failed all of its requests, whatever they had done.

**Fix.** A request that only waits for the disk goes on by its own timer, and reports the disk's answer when that comes. A send or receive that has
moved bytes reports their number, as when it is cancelled.

**Test.** `tests/conformance/uring/true_reports.c`.

**Failed tries and cost.** Reporting success at the exit would be simpler, but would confirm a sync before the disk had it.
