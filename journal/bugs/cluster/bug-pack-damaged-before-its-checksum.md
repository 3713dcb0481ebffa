# Damage between a worker's write and the agent's checksum was committed as sound

**How it showed.** One bit of a pack flipped while its checkpoint was being written. It was copied and built on, and the
next recovery failed for good.

**Cause.** The agent took the checksum from what it read back.

**Fix.** `PackWriter` sums what it writes. The agent checks the file against that, and reports trouble if they differ.

**Tests.** `StoreErrors.APackIsSummedAsItIsWritten`, `test_a_pack_that_is_damaged_before_its_agent_reads_it_is_not_committed`.

**Cost.** Workers hash each compressed byte once while the clock stands still.

**Tries at breaking it.** A pack and a network piece each had their last byte flipped, or cut off, before the agent read them,
and then another host's worker was killed. All four runs ended with the right digest.
