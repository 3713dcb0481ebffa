# `recvmmsg`'s timeout hid a well-known hang

**Showed as.** The timeout ended a wait for a message, so a program that would hang on Linux went on. The time left was not written back.

**Found by.** Reading Linux's source beside ours.

**Cause.** It was made the call's deadline.

**Fix.** As on Linux, it is looked at and written back after each message.

**Test.** `tests/conformance/net/batches_lose_nothing.c`.
