# A VM's urgent data was read in line, and three other options misled

**How it showed.** In a process guest:

- A VM sent `ab` with `MSG_OOB` and then `c`. The reader got `abc`, where Linux gives `ac`.
- `IP_RECVOPTS` and `IP_RETOPTS` showed nothing of a VM's IP options.
- `TCP_FASTOPEN_CONNECT` succeeded and did nothing, though `net.ipv4.tcp_fastopen` read 0.
- `IP_PKTINFO` without an address kept the bound one as the source.

**Found by:** a reading of [every accepted option](../network/bug-socket-options-are-ignored.md) beside Linux's source, and the last by a tester of that fix (both model-run).

**Cause.** The first three were only remembered. The last took IPv4's wildcard for no address, as is right for IPv6's.

**Fix.** `UrgentMark` keeps the newest urgent byte's place, by Linux's rules for reads, `MSG_OOB`, `SO_OOBINLINE`, `SIOCATMARK`, `FIONREAD`, `EPOLLPRI` and `SIGURG`.
A datagram keeps its options, through fragments too, and the guest adds itself to a recorded route or list of times. `TCP_FASTOPEN_CONNECT` is refused, as by
a Linux whose sysctl is 0. To ask for a cookie and never use it would have passed the old test, but still misled.

Reading showed one more: a VM's uplink dropped a packet's options when it marked it with ECN. It now keeps them.

**Tests.** `test_urgent_data_and_ip_options.py` gives a VM and a process guest the same packets, and compares all that they are told. The cases in
`test_remaining_differences.py` pass. That of Fast Open was replaced by one that compares with a VM in which it is off.

**Failed tries.** None.

**Cost.** 16 bytes for each connection. A program that insists on `TCP_FASTOPEN_CONNECT` now needs a VM. A process guest still sends neither urgent data nor IP options.

**Tries at breaking:** by a tester of the fix, model-run. The refusal is what Linux 6.12's source does when the sysctl is 0. `curl --tcp-fastopen` still fetches from an nginx that listens with `fastopen=16`.
By their sources, HAProxy ignores the error, while shadowsocks-libev exits and Pingora fails the connection if they are told to use Fast Open. We ran none of those three.
The refusal stays, since they would otherwise measure a round trip that they had asked to save.
