# What a kernel answered by itself left before the work on it had passed

**How it showed.** The answer to a ping or a SYN left at the nanosecond at which that arrived, in both kinds of guest. So a round trip lacked the server's waking and its work.
It also meant that a guest could answer in no time, which leaves a scheduler no lookahead inside guests.

**Found by:** the writer of [the prices of a VM's kernel](../vm/bug-vm-kernel-worked-for-free.md) (model-run).

**Cause.** A packet was handled at one instant, and its price was taken from a core afterwards. Only threads that it woke waited for that.

**Fix.** The order is now the other way round, in both kinds. A core is charged when the packet arrives, and the protocols get the packet once that work is over,
and no sooner than `network.receive_delay` after the arrival. Nothing is held on the way out, so the uplink's limit, TCP's round trips and the trace need no special case.
A guest cannot see a packet sooner, so nothing that depends on it can leave sooner.

**Options tried.**

1. *Hold the answers on their way out.* This was the first fix, for ICMP alone. For TCP it moved 100 KB on a path of 20 µs from 0.175 to 0.202 ms, and 3 MB through a
   queue of 30 KB from 10.3 to 7.8 ms, where a VM took 0.174 and 9.0. Held segments escaped the limit of the uplink's queue, and it did nothing under `cpu: free`. It is gone.
2. *Let every packet wait for its core to wake.* Each burst of a bulk transfer then waited up to 8 µs at each end. 30 MB over a round trip of 42 µs with 0.1% loss took 40.3 ms,
   against 35.7 before. A real core polls while a train comes in, so those packets now wait only for the fixed delay, and it takes 37.4 ms. The commit that took this back is
   "Let a train's packets wait only for the receive delay".
3. *A default of 3.6 µs,* the prices of receiving and of sending. An idle round trip to Redis under `cpu: free` was then 11.5 µs over the topology's, past the bound of 10.
   It was 4.3 with no delay.

**The default** is 1.8 µs, the measured `packet_received`. As a check, a packet socket timed 5,000 answers of each sort on the loopback of a busy host. The medians were
1.2 µs for a SYN-ACK and for an acknowledgement, 2.8 for a ping and 3.5 for a refused datagram. A real NIC adds its driver to those. Under the default model the delay overlaps
the priced work, and an idle round trip to Redis is unchanged.

**A wrong turn.** The second half of a packet's work first went to whichever core had been idle longest, which would have paid to wake again. It stays on the core that began it.

**Tests.** `test_receive_delay.py` asks six sorts of question of seven sorts of guest, also around pauses.

**Cost.** Each packet takes two steps of a guest's loop. A bare transfer of 1 GB, which does nothing else, takes about a tenth more real CPU time than in 0.6.0, on a busy host; the loop is a third of that. Every run with packets has a new digest, and the VM kernel must be built again.
