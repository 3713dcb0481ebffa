# What a kernel answers by itself left before the work on it had passed (partly open)

**How it showed.** The answer to a ping left at the nanosecond at which the ping arrived, in both kinds of guest. So the round trip lacked the server's waking and its work.

**Found by:** the writer of [the prices of a VM's kernel](bug-vm-kernel-worked-for-free.md) (model-run).

**Cause.** A packet is handled at one instant, and its price is taken from a core afterwards. Only threads that it woke waited for that.

**Fix.** An ICMP answer to another guest waits until the core has woken and taken in the question. A process guest holds it, and a VM's NIC hands it back to the queue.
The price of sending passes after it has left, as for any send. Nothing changes under `cpu: free`.

**Tests.** `test_the_answer_to_a_ping_waits_for_the_work_on_it`, `test_both_kinds_take_as_long_to_refuse_a_datagram` and `test_every_ping_of_a_flood_is_answered`.
Two older tests had the bug in their exact figures, and now have the new ones: 10.1 ms for a path of 10, and 1,800 ns at a busy VM.

**Failed try.** We held all of a process guest's answers so, TCP's too, with later packets behind them. These are medians of nine transfers, in ms, under the default model:

| Transfer | VM | Before | All held |
| --- | --- | --- | --- |
| 100 KB, round trip of 20 µs | 0.174 | 0.175 | 0.202 |
| 20 MB, the same path | 17.10 | 17.09 | 17.12 |
| 5 MB, 200 µs, 0.3% loss | 16.6 | 16.8 | 18.2 |
| 3 MB, 200 µs, a queue of 30 KB | 9.0 | 10.3 | 7.8 |

It was dropped. Every TCP figure under that model would move, and a VM would have to move in step, so nothing would be left to say which is right. Held segments also escaped the limit of the uplink's queue.

**Still open.** TCP's own answers: a SYN-ACK, a reset, an acknowledgement, and the data that one lets go. `test_the_answer_to_a_syn_waits_for_the_work_on_it` is an expected failure.

**Cost.** Runs with pings or refused datagrams have new digests, and the VM kernel must be built again.

**Tries at breaking:** by a tester of the fix, model-run. Bursts of pings, whole and in fragments, met a slow uplink and a pause in both kinds, and a kill, a slow core and two cores in a process guest. None hung or was answered twice.
In a flood that keeps a core for over 2 ms, a process guest takes packets in for nothing, so their answers do not wait.
