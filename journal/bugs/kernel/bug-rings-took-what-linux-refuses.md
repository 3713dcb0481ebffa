# Rings took what Linux refuses

**Showed as.** A truncated `MSG_WAITALL` message did not break its chain. A file could be opened into a slot with `O_CLOEXEC`. A ring could be sent by
`SCM_RIGHTS`, after which liburing's ring-leak hung.

**Found by.** A tester of programs, beside a VM.

**Cause.** The three checks were missing.

**Fix.** They are there, and a registration that is not supported now gives a warning beside its `EINVAL`.

**Test.** `tests/conformance/uring/true_reports.c`.
