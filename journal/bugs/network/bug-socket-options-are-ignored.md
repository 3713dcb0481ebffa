# Some socket options were accepted and ignored

**How it showed.** In a process guest, with no warning:

- Under `cpu: free`, a TCP sender with `SO_MAX_PACING_RATE` at 1 MB/s passed 4 MB over the loopback in 6 µs. Linux takes about 4 s.
- A socket that `SO_BINDTODEVICE` had bound to `eth0` got a datagram from the loopback.
- A read of a Unix stream with `SO_RCVLOWAT` at 4 returned 2 bytes.

**Found by:** a reading of the manual for limits that excuse a wrong answer, and then of every accepted option beside Linux's source (model-run).

**Cause.** About thirty options were only remembered, and others were heeded in part.

**Fix.** These now do what they do in a VM:

| level | options |
| --- | --- |
| Socket | `SO_MAX_PACING_RATE`, `SO_BINDTODEVICE`, `SO_RCVLOWAT` (for `splice` too), `SO_TIMESTAMP` on TCP, `SO_NO_CHECK`, `SO_INCOMING_CPU`, `SO_LOCK_FILTER`; `SO_PRIORITY` follows `IP_TOS` |
| IP | `IP_PKTINFO`'s interface, `IP_MINTTL`, `IP_TRANSPARENT`, `IP_FREEBIND`, `IP_RECVFRAGSIZE`, all of `IP_MTU_DISCOVER`; `IP_RECVERR` for a datagram that is too large, and on raw sockets |
| IPv6 | `IPV6_MTU`, `IPV6_MTU_DISCOVER`, `IPV6_DONTFRAG`, `IPV6_MINHOPCOUNT`, `IPV6_TRANSPARENT`, `IPV6_UNICAST_HOPS` on TCP |
| TCP | `TCP_THIN_LINEAR_TIMEOUTS`; `TCP_QUICKACK` and `TCP_DEFER_ACCEPT` before `connect` |
| Netlink | `NETLINK_CAP_ACK`, `NETLINK_EXT_ACK` for a wrong filter of routes, `NETLINK_PKTINFO`, memberships, `SO_PASSCRED`; `NETLINK_GET_STRICT_CHK` for a dump of addresses or routes |

`SO_PRIORITY` does not reorder packets on Linux either, under the `fq_codel` that a VM has.

**Mended later.** [Urgent data, IP options, Fast Open and `IP_PKTINFO`](../vm/bug-urgent-data-was-read-in-line.md) have an entry of their own.

The fix also kept a socket that is bound to both `eth0` and 127.0.0.1 from sending to 0.0.0.0, as a tester of it found (model-run). Such a datagram now goes
by no device, and the case `no_address_means_the_bound_one_on_any_device` passes.

**Tests.** `test_socket_options.py` and `test_ignored_socket_options.py`. Each case runs in a VM too. Three paced transfers, from 2 kB/s to 20 MB/s, take a VM's
time to within 2 ns, and one with 2% loss is within 2.2%.

**Wrong guesses.** A limit far above the path's rate made a transfer take 0.68 s, against Linux's 0.32 s: a paced sender's HyStart waits twice as long.
An earlier test of `SO_TIMESTAMP` was dropped, since Linux gave the newest time too. It joins up to 18 segments in a buffer, and the FIN as well.

**Tries at breaking:** a VM sent from an address that no guest has. A process guest answered, and the worker died of "a guest sent a packet that is
for no other guest", at every recovery. Such an answer is now left unsent.
A tester of the fix (model-run) compared 18,000 settings of options and exchanges in 0.4.0, the fix and a VM. Two that worked on 0.4.0 and Linux had stopped: two sockets
bound to `lo` that meet at `eth0`'s address, and a socket bound to `eth0` that dials 0.0.0.0, which now means that device's address. A looped packet now arrives by its
sender's device. That, and Linux's rules for resets and for UDP's errors, made all of 720 pairings of devices and addresses agree with a VM, for TCP and for UDP.
Of 30 paced transfers to a VM without loss, 28 took Linux's time
to within 1%. The other two were at 1 byte a second, where Linux sent 12 to 30 times sooner, though the limit does not allow it.
That is its persist timer, which runs for two minutes at most and then sends a segment whatever the pace. Ours now does too, and 20 kB at 1 byte a second take Linux's time to
within 3%. At 15 bytes a second the first three such segments agree, but then Linux sends eight at once, and takes 483 s against our 1,158 s.
That had three causes, all now copied. Linux dates such a segment by when it was due, so its least round trip falls to one tick, and batches grow. It does not shrink the window for it.
And its timer runs for 122.88 s, which decides a race with the pacer. With the first alone we took 819 s, with two 579 s, and now 483 s. Of 24 transfers at 1 to 30 bytes a second, 23 are within 1%,
where 3 were. The other, 30 kB at 24, takes 543 s against 724 s, and was right before. There the pacer and the timer are due within one of the timer's steps of 4.096 s.
A tester of the fix (model-run) found that our steps fell 0.7 s after a VM's. They now fall together, and 22 transfers, six of them that one at other starting times, agree to 0.1 s.
Linux's own time for it runs from 181 to 724 s with the instant at which it starts. Only guests that start at time 0 were compared.
A second tester (model-run) sent 324 datagrams with `IP_PKTINFO` beside a VM, which showed the two differences of sources above.

**Cost.** A pointer in each connection, paid for by packing its options.

**Tries at breaking the last fixes:** by a tester of them, model-run. 36 pairs of TCP and UDP sockets, bound to `lo`, `eth0` or neither, met or failed as in a VM. Senders paced at 1 to 100,000 bytes
a second delivered every byte, and so did `splice` under `SO_RCVLOWAT` and signals.

**Tries at breaking** the mend for 0.0.0.0, by a tester of it, model-run. In 72 combinations of device, bound address, destination, and `sendto` or `connect`, a process guest gave a VM's error
and source address each time. 0.4.0 differed in 12.
