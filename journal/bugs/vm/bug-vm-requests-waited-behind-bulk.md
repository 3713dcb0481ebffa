# A request beside bulk flows took twice as long in a VM

**Showed as:** 83 ms for a process guest's 43, beside four flows on 100 Mbit/s.

**Cause:** behind the full uplink, each flow kept two 64 KB batches in Linux's FIFO, and the request queued behind all
of them. In a process guest, waiting senders take turns.

**Fix:** `eth0` has `fq_codel` with its dropping for delay turned off, which gives 45 ms.

**Not chosen:** smaller batches would change the TCP that is our referee, and `fq` would make it pace.

**Test:** `test_a_request_beside_bulk_flows_waits_as_long_as_in_a_process_guest`. **Cost:** a request still waits for
the rest of one batch.

**Tries at breaking.** One flow agreed with a process guest within a tenth, and 32 flows gave 43 ms with two seeds of three.
With the third, 16 or 32 flows made the request wait for 120 to 260 ms. The queue's count of new flows suggests that it
shared one of `fq_codel`'s 1,024 buckets with a bulk flow, as can happen on any Linux. That is left so, and the manual says
it.
