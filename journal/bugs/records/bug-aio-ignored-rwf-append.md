# AIO ignored `RWF_APPEND`, so records overwrote each other

**How it showed.** Three `io_submit` writes with `RWF_APPEND | RWF_DSYNC` each reported 4 bytes. Linux's log was `aaaabbbbcccc`, and a process guest's `cccc`.

**Found by:** a tester of guests, beside a VM's Linux (model-run).

**Cause.** AIO wrote at the request's offset, and passed its flags only to the sync.

**Fix.** AIO and `pwritev2` share the write and the check of flags, so an unknown one is refused too.

**Test.** `conformance.files.async_io`, which runs natively too.

**Failed tries and cost.** None.

**Tries at breaking:** by a tester of the fix, model-run. With `RWF_DSYNC`, a negative offset and unknown flags it answered as a VM does. `RWF_NOAPPEND` is refused, as before Linux 6.9.
