# A later fault rewrote an earlier start, where either had a `when`

**Showed as:** `--from` refused a scenario that only added a later `crash`, `kill` or `pause`, if a `start` or `resume` of the past named that guest and one of the two had a `when`.

**Found by:** a tester of the engine, with drawn mixes of kills, crashes and starts, after the fix for events with an `at`. 0.16.0 has it too.

**Cause:** a guest gets a `start` or `resume` with a `when` only if some event gives it something to undo, however late. A crash with a `when` may come at any time, so every `start` gets the twin that ends one. Both made the past look different.

**Fix:** the outline counts such events as ones that a scenario with the same past may lack. The run starts at time 0, since the state numbers its events otherwise.
Giving every guest all those events would let the state serve, but would change the digests of many more scenarios.

**Test:** `test_a_later_fault_is_no_change_to_a_start_or_resume_of_the_past`. `test_the_end_of_a_crash_belongs_to_the_past` keeps the refusal that must stay.

**Cost:** a scenario that changes only a past `start` or `resume` with a `when` runs from time 0, where it was refused.
