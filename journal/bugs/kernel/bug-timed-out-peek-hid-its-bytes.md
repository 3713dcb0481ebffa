# A peek that timed out hid its bytes

**Showed as.** `MSG_PEEK | MSG_WAITALL` gave `EAGAIN` at `SO_RCVTIMEO`, with six bytes waiting.

**Found by.** A tester of programs, beside a VM.

**Cause.** The peek asked to wait for more even when its call could wait no longer.

**Fix.** It heeds `can_wait`, as a read does. That covers signals too.

**Test.** `tests/conformance/net/batches_lose_nothing.c`.
