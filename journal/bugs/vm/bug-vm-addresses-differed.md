# A VM could not reach some addresses, and was not told of others

**Showed as:** from 192.168.0.2, a guest at 192.168.0.255 was unreachable. Multicast vanished with no warning. A connection to an address that is no guest's timed out.

**Found by:** a tester of the network (model-run).

**Cause:** `eth0` took the mask of its address's old class, and the worker dropped packets for nobody in silence.

**Fix:** it has a process guest's /8, and the same warning. A packet for nobody gets the ICMP error that a failed ARP would give.

**Test:** `vms/test_vm_addresses.py`, for both kinds of guest.

**Failed tries and cost:** the first version also answered for 127.0.0.1 when a socket bound to `eth0` sent there, where Linux is silent. As on Linux, `sendto` on a UDP socket that is not connected still succeeds.
