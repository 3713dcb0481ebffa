# A corked TCP sender crawled once its guest's buffers were used up

**How it showed.** Beside 200 stalled connections in a guest of 128 MiB, 1 MiB over loopback with `TCP_CORK` or `MSG_MORE` took
51 s. In a VM it took at most 0.2 s.

**Cause.** Past the common limit a connection may hold 4 KiB. That is less than a segment on loopback, so the cork held each
4 KiB for 200 ms, waiting for bytes that could not be written.

**Fix.** A connection that has no memory left sends what it holds back, as Linux does before it waits for memory.

**Test.** `test_a_corked_sender_that_lacks_memory_does_not_wait_for_its_cork` in `test_guest_kernel_limits.py`.

**Failed tries and cost.** None.

**Tries at breaking.** Beside the same 200 connections, 1 MiB was sent corked in pieces of 100, 4,095 and 4,097 bytes, by `sendfile`, by
`splice`, by `sendmsg` with two parts, and edge-triggered, each to a reader with and without `SO_RCVLOWAT`. All arrived whole within 12 ms.
