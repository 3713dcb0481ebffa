# A quiet UDP socket was refused beside a TCP upload

**How it showed.** Half of its heartbeats got `EAGAIN`.

**Cause.** Every socket needed room in the uplink's queue, which TCP keeps full.

**Fix.** A datagram socket may also send while its own unsent datagrams fit its buffer and the queue. Those take none of the
queue's room, or a flood would shut TCP out of a short queue.

**Test.** `test_shared_uplink.py`.

**Cost.** A list entry for each unsent datagram.

**Tries at breaking it.** Beside TCP on an uplink with a queue of ten packets, a flood gets 56% of the link, and 50% in a VM
guest. Fifty flooding sockets queue 501 datagrams, and 4,661 in a VM guest, so that they pass `queue` is as on Linux.
