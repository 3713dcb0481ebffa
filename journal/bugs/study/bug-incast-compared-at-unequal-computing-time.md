# The comparison with Linux failed on an incast, and the idle round trip's test was loose

**How it showed.** `benchmarks/accuracy/compare.py` found the slowest of 32 senders 15% quicker than Linux's. The test of an
idle round trip allowed 40 µs under the default CPU model, for a promise of 10.

**Cause.** Modelled senders take 15 µs to wake, and VMs none, which changes who loses a whole window. The round trip was
measured only from inside the guests, with their computing.

**Fix.** Incasts run with `cpu: free` for both kinds: 142.3 ± 4.0 ms against Linux's 145.3 ± 5.2. The round trip's test also
takes the network's part from the trace, and holds it to 10 µs under both models.

**Test.** `compare.py incast`, and `test_timing.py`: `test_round_trips_match_the_topology`.

**Cost.** None.

**Tries at breaking.** After [the batches were changed](../network/bug-short-transfers-through-shallow-queues.md), which deals the losses afresh, all six
incast figures were still within 7% of Linux's over 16 seeds. The slowest sender took 140.0 ± 4.4 ms.
