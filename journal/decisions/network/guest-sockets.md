# The sockets around TCP

## No socket waits
A blocked call has to be plain data, so that a checkpoint is a copy of memory. So a socket only ever answers `EAGAIN`, and
the call is tried again from the top when the file's queue is notified. `connect` fits this by following Linux's own
states: `EINPROGRESS`, then `EALREADY`, then the outcome, once. Room that appears elsewhere (the uplink, a Unix peer's queue) is
relayed to the socket's own queue, so `read`, `write`, `poll` and `epoll` need to know of only one.

## A half-open connection has no tie to its listener
The listener is looked up again for the last step of the handshake. Closing a listener then needs no list of half-open
connections: their next segment finds nobody and is reset. `SO_REUSEPORT` picks by a hash of the peer, so both look-ups agree.

## Options are a list of changes
About 65 options are just a number. A field for each would add a few hundred bytes to each of 400,000 sockets, and a case
in two switches. A socket keeps 8 bytes for each option that its program changed, and one table gives names, defaults and
ranges. TCP's own options are derived from that list when it changes, so the packet path never reads it.

## Who gets room on a full uplink
Senders that find the queue full wait in one line. At first a TCP connection sent when its turn came, and a UDP socket woke
its thread. That starved UDP completely: the thread needs 500 ns to make its call, and TCP had always taken the room by then.
We found it by reading the code, and a test confirmed it: 100 datagrams beside iperf3 on a 10 Mbit/s link took 4.14 s, which
was until the transfer ended. Now a socket keeps its turn until it has used it, even if that overfills the queue by one
packet, and nobody passes the line. The same test takes 0.37 s. We had expected 0.25 s, an even share; TCP still gets two
turns for each datagram, since it also uses the room that opens while the thread wakes. Holding that room would idle a
link with a short queue, so we left it.

## Where Linux is not followed
- **ICMP errors have no rate limit.** Linux allows a burst of six to a peer and then one a second. A program that probes
  closed ports would then behave differently between guests than on the loopback, where it was probably tested.
- **A name server, not a hosts file.** glibc reads `/etc/hosts` line by line at each look-up, 12,000 lines at the largest
  size, and c-ares ignores it for some calls. The server answers from the scenario's own hash tables, and takes no memory in a guest.
- **`connect` on a UDP socket succeeds for any address,** though sending fails. Programs learn their own address that way.

## How it was checked
The conformance programs passed on Linux before they ran in a guest, all but the few that only make sense in one. As a check on
what we had not thought of, we then ran 17 modules of Python 3.11's own test suite in a guest, among them `test_socket`,
`test_selectors`, `test_ssl` and six of `test_asyncio`. The failures were UDP-Lite, pseudo-terminals and TCP urgent data,
none of which is supported, and `test_dh_params`, which fails on the host too.

ZooKeeper would not start after a power cut: it never syncs its first snapshot, and `kill` took that however old it was. That is
a true weakness of ZooKeeper, which Linux's write-back hides after 30 s. The example asks for `disk: {writeback: 30s}`.
