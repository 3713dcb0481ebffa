# A recovery moved the end of a run

**Showed as:** a guest had nothing left to start once its `copy` had come. Left alone, the run never ended early. After a recovery it did, once at 5 s although it had saved 32, and `verify` passed.

**Found by:** a tester of news between hosts, on 0.15.0.

**Cause:** init did not ask whether the guest had settled when a copy's carrier exited. Each restore did ask, and dated the answer by the guest's last activity.

**Fix:** init asks after every exit. A restore decides anew only if the scenario has another number of events that start programs, as after `--from`. A worker aborts if news puts the end before its clock, and `verify` fails if output comes after the end. We read what else a restore works out again: the coming cued events, picks, power losses, `core_at` and init's next action. Each gives what the live run had.

**Test:** `test_ends_after_recovery.py` and `Audit.FailsOnAnEndThatLiesBeforeSavedOutput`.

**Cost:** such a run now ends early, as the manual says, so it has another digest than under 0.15.0.
