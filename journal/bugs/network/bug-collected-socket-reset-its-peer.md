# The peer of a collected Unix socket was reset

**How it showed.** A `SOCK_SEQPACKET` socket was sent over its own peer and closed. The peer then got `ECONNRESET` before the
data in its queue. A stream's peer got it after its data, in place of the end.

**Cause.** The search for unreachable sockets took the files out of their queues and left the messages. So each socket closed
with unread data. Linux drops the messages of a ring first.

**Fix.** The sockets that lie on a ring lose their messages. One that only hangs from a ring still resets its peer, as on Linux.

**Test.** `the_peer_of_a_collected_socket_gets_its_data` and `only_the_peers_of_a_ring_are_spared_a_reset` in
`test_sockets_beside_linux.py`, which also run in a VM.

**Failed tries and cost.** None.

**Tries at breaking:** by a tester of the fix, model-run. 1,500 random tangles of up to eight stream, packet, datagram and
listening sockets were sent over each other, and some closed. What the rest then read and could send was the same as in a VM in
every case, and the same across a host's crash.
