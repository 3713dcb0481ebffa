# A blocked Unix datagram sender missed its wake-up

**How it showed.** Two threads shared a socket and each waited for another full receiver. The first stayed blocked when
its receiver had room.

**Cause.** The socket had one relay, which followed only the latest receiver.

**Fix.** It has a relay for each receiver that it waits for. In passing: `connect` could close its own new peer, if only
a dropped message held that. It now holds the peer meanwhile.

**Test.** `conformance.unix.senders_to_several`.

**Failed tries and cost.** None.

**Tries at breaking it.** Three threads on one socket waited for three full receivers, of which one was closed, one
drained and one shut down. The first two matched a VM guest. The third sender got an error where Linux left it waiting.
