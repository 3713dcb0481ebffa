# The digest had fates as they were first recorded, not as they ended

**How it showed.** A run that ended with a packet in flight had the digest of a longer one in which it arrived. And two runs that lost the same
packets in a pause had two digests, if a named kill ended one pause and a pick or an early end the other.

**Cause.** A block is hashed when its interval closes, and a fate can be decided long after. A packet was hashed as delivered once it was due, unless
the scenario foretold its loss. Version 4 took kept packets back by a count and the interval of the kill, so that interval showed in the digest too.

**Fix,** in segments of version 5.

- A paused NIC always keeps its first 1,024 packets. The look ahead to the pause's end is gone, so there is one way to record a loss.
- Each block has one more number: the hashes of the packets that the NIC came to keep, less those of the packets that it handed over. A kill adds nothing.
  So the sum over all blocks names just the packets that never reached the guest, whenever that was decided, and it needs no state in a checkpoint.
- A block with no records adds nothing else to the digest.
- Delivery times past the end, which blocks already list, are hashed in once the end is saved.
- A TTL that runs out has its own fate. It had been `no_route` so that older readers could open the records, which a new version ends anyway.

| option | why not |
| --- | --- |
| Hold a block back until its fates are known | Nothing after it could be saved for as long as a pause lasts. |
| Work the digest out from the trace | `trace: off` has none, and the digest must not depend on the level. |
| Hash every packet into a sum, and swap its term at a loss | It would keep the look ahead, but each kept packet's hash would have to go into checkpoints, and order would no longer count. |

**Cost.** One byte in each block of received packets, before compression. A paused guest that will be killed now holds up to 1,024 packets until then.
Earlier runs keep their digests, which the samples of each release show.

**Tests.** `results/test_digests.py`: four endings of one pause give one digest, with and without a full ring, and a second reader that is written
to the manual works out the same.
