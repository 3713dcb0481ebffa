# A direct write that failed had met no fault

**Found by** a tester of `corrupt` beside `disk.errors`.

**How it showed.** A process guest's direct write failed with `EIO`, and yet the run called the event that set `errors` missed.

**Cause.** The fate of a direct write is drawn before its bytes move. One that fails is never submitted, and only submission met a fault.

**Fix.** Drawing a failure meets the fault.

**Test.** `files/test_several_disks.py`, `test_errors_are_met_by_a_direct_write_that_fails`.

**Cost.** Digests change where such a write is the first to meet a fault.
