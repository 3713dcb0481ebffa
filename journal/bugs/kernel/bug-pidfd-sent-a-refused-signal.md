# `pidfd_send_signal` sent a signal that Linux refuses

**Showed as.** LTP's pidfd_send_signal02 died of its own signal.

**Found by.** A tester of programs, beside a VM.

**Cause.** The number in the details was overwritten, as for `sigqueue`, where Linux demands that it agree.

**Fix.** A number that differs gives `EINVAL`.

**Test.** `tests/conformance/signals/pidfd_details.c`.
