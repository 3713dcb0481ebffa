# A refused round passed for the last checkpoint

**Showed as:** `run --until --save` ended as `interrupted`, with status 1 and no state, if a host or a worker was lost while a checkpoint was under way near that instant.

**Found by:** a tester of the engine, in two of about fifty trials on real agents with faults aimed at the instant.

**Cause:** after a replay, the survivors go through with the checkpoint that the lost epoch had ordered, and their hosts refuse a new round until then.
The leader took the end of any round for the last checkpoint that it was waiting for. An interrupt waits in the same way, and so could end without one too.

**Fix:** while the workers are to stay at the next checkpoint, a round that a host refuses is begun again, and does not count as over.

**Test:** `test_a_state_is_saved_though_a_survivor_is_still_at_the_checkpoint_that_a_loss_cut_short`.

**Cost:** the coordinator asks again and again until the survivors have finished, as it already did for a move.
