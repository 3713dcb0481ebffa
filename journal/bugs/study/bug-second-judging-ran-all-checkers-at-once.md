# A second judging ran all checkers at once

**Showed as:** with `--jobs 1`, checkers that shared a scratch file turned `failed` into `passed`. On two cores, `resume` timed out twenty that had passed.

**Found by:** a tester of checks and studies, on 0.16.0.

**Cause:** the second judging went by the machine's cores, and not by `jobs`, affinity or control groups. It also took the later of two answers without asking.

**Fix:** it takes the least room that any of the study's commands had. A failure that passes later is inconclusive unless a watched file is newer than the verdict.

**Tests:** `test_checkers_run_no_more_at_once_than_their_runs_did` and `test_a_checker_that_changes_its_mind_does_not_pass_until_it_is_seen_to_change`.

**Cost:** a checker that was mended outside the watched folders needs a `touch`.
