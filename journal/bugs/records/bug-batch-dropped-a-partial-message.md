# `recvmmsg` lost the bytes of a message that was not whole

**Showed as.** With `MSG_WAITFORONE` and `MSG_WAITALL`, 15 bytes left a stream and 10 were reported. Reading for the same mistake found three more: a
`SIGSTOP` within `recvmmsg` lost the part, one within `sendmmsg` hid a part that had been sent, and a change to `O_NONBLOCK` made a waiting
`MSG_WAITALL` overwrite what it had.

**Found by.** A tester of programs, beside a VM.

**Cause.** A batch's progress counts whole messages, and the bytes of the present one are kept beside it. Whatever ended the call with its progress
alone forgot them.

**Fix.** Only an attempt ends a call that holds a part. `MSG_WAITFORONE` turns on `MSG_DONTWAIT`, as in Linux, and a stop gives such a call one more
attempt (`OnStop::kWindUp`).

**Test.** `tests/conformance/net/batches_lose_nothing.c`.

**Failed tries and cost.** Counting the part in the progress at once was considered. It would leave the message's flags and control length unwritten.
