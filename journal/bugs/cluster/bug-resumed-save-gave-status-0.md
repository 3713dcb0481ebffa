# `resume` of a `--save` gave status 0 with no state

**Showed as:** it said `completed` of a run that had ended before `--until`, with its checks dropped. With `--out`, it never made the state's folder.

**Found by:** a tester of verdicts (model-run).

**Cause:** only `run` looked at how such a run had ended, and only it knew the folder.

**Fix:** the run itself fails if it ends too early, and its summary names the folder until the state is there.

**Test:** `test_a_resumed_save_that_ends_too_early_fails` and `test_a_resumed_save_makes_its_folder`.

**Failed tries and cost:** none.
