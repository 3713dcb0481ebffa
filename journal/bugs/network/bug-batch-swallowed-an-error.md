# `recvmmsg` made a reset stream look cleanly ended

**Showed as.** After a batch's first message, `ECONNRESET` was never reported. Nor was UDP's `ECONNREFUSED`.

**Found by.** A tester of programs, beside a VM.

**Cause.** The error was taken from the socket, and dropped in favour of the count.

**Fix.** As in Linux, it goes back to the socket (`Socket::keep_error`), and `recvmmsg` begins by taking a pending error.

**Test.** `tests/conformance/net/batches_lose_nothing.c`.
