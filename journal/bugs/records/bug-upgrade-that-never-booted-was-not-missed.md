# An upgrade that never booted was not missed

**Showed as:** the run ended before the boot with the new command, and `missed_events` was 0. A signal to a guest that stayed paused counted as applied too.

**Found by:** a tester of checks and studies, on 0.16.0.

**Cause:** every late `start` was excused, and a renewal or a signal counted once it was handed over.

**Fix:** the tally follows each to the boot or the end of the pause. The records are those of 0.16.0, so `verify` takes a summary that has either count.

**Tests:** `test_what_a_guest_never_ran_with_is_missed`.

**Cost:** `verify` does not notice a summary that was edited to exactly the earlier count.
