# Some network counters stayed at 0, and all outlived a boot

**Showed as:** `/proc/net/snmp` showed no lost fragments, bad headers, unknown protocols, missing routes or bad ICMP messages. After a `kill`, every
counter went on from the earlier boot's.

**Found by:** our own list of what 0.10.0 left undone.

**Cause:** they were left out, and the network stack outlives a power loss.

**Fix:** they count, and a boot starts them all at 0.

**Test:** `test_counters_beside_linux.py`, beside a VM.

**Failed tries and cost:** `/proc/net/netstat` still has only a few of Linux's columns, and `/proc/net/sockstat` shows no socket's memory.
