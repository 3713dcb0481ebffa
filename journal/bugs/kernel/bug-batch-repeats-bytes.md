# sendmmsg repeated bytes after a signal

**How it showed.** A signal with `SA_RESTART` came when a stream had taken part of a message, and the peer got that part
twice.

**Cause.** A batch counts whole messages as its progress, so the part was forgotten when the call ended. A timeout did
the same, and `recvmmsg` with `MSG_WAITALL` lost the bytes that it had read. A batch also went on after a short message.

**Fix.** A message that can wait no longer ends with the bytes that it has moved, in all six socket calls. A short send
ends its batch.

**Test.** `conformance.unix.batches_cut_short`.

**Failed tries and cost.** None.

**Tries at breaking it.** 4 MB went by `sendmmsg` and `recvmmsg` over TCP and Unix streams, cut short by `MSG_DONTWAIT`,
handlers with and without `SA_RESTART`, timeouts, and stops. Every byte arrived once, as in a VM guest.
