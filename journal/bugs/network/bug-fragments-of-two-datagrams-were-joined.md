# A guest received datagrams that nobody had sent

**How it showed.** With 5% loss, and one large datagram among each 4,096, 41 of 132 large ones had the head of one and the tail of
another. A VM received none such.

**Found by:** a tester of guests (model-run).

**Cause.** The remains of a lost datagram wait for 30 s, and the sender's ids wrap sooner. Linux joins the wrong pieces too, and
then drops them for their checksum. We never checked it, as links damage nothing.

**Fix.** The checksum of UDP or TCP is checked after fragments have been joined, and a wrong one of UDP counts in `/proc/net/snmp`.

**Test.** `test_guest_network.py`: `test_the_remains_of_a_lost_datagram_do_not_join_a_later_one`, and
`test_fragments_from_a_vm_pass_the_check`.

**Cost.** One more pass over each datagram that came in fragments. As on Linux, one wrong datagram in 65,536 has the right sum.

**Tries at breaking:** none broke it. Of 700,000 datagrams under loss, duplication and reordering, with ids that wrap, 30 were dropped for their
sum and none arrived wrong. No sound one was dropped: sizes round each fragment's edge and up to 65,507, with `MSG_MORE`, `IP_PKTINFO` or an IPv6
socket, and to and from a VM.
