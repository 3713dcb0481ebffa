# `resume` gave status 0 for a folder that fails its audit

**Showed as:** for a completed run whose output had been cut short, it warned that the folder "does not hold its results", and exited with 0.

**Found by:** a judge of the promises and of loosened tests, a model.

**Cause:** it heeded only the audit's findings about damage and the summary. It spared `guests/`, since people may edit those files, and by reading it passed over wrong fates, order and times.

**Fix:** any finding gives status 1, for a study's runs too.

**Test:** `test_resume_does_not_pass_off_part_of_the_results_as_all`.

**Failed tries and cost:** failing at once kept a pending check from recording why it cannot run. So a run that fails anyway only gets the warning.
