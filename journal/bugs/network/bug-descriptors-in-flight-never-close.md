# Descriptors in flight outlived a kill

**How it showed.** A lock and a listening port were still taken after a `kill` and a restart.

**Cause.** They were queued in a socket pair together with that pair's own end. Nothing collected such rings, with or
without a kill.

**Fix.** `PassedFiles` closes all files in flight at a power loss. After the end of any Unix socket it also finds the
sockets that only unreachable queues hold, and closes their files, as Linux does.

**Test.** `conformance.unix.rings_of_sockets`, and `test_descriptors_in_flight_end_with_a_kill` in
`test_guest_kernel_limits.py`.

**Failed tries and cost.** Searching after every close made `conformance.machine.deep_structures` quadratic, and it
timed out. Searches are now 10 µs apart for each Unix socket of the guest. Guests that pass no sockets pay nothing.

**Tries at breaking it.** 40 seeded sequences of passing, peeking, receiving and closing sockets were compared with a VM
guest by when each passed pipe closed. 39 matched throughout, and all closed everything by the end. In one, a
`SOCK_SEQPACKET` peer of a collected socket got `ECONNRESET` where Linux gave it its data, which
[is mended](bug-collected-socket-reset-its-peer.md).
