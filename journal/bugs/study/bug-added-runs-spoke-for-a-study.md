# Added runs spoke for the whole study

**Showed as:** a `run` that added seeds to a study gave status 0, although earlier runs had never ended or had lost their files. `status` named no verdict.

**Found by:** a tester of verdicts (model-run).

**Cause:** the command asked only whether its own runs had completed.

**Fix:** it fails while any run is unjudged, and audits the earlier folders as `resume` does. `status` prints what `Verdicts` makes of the runs.

**Test:** the two `test_added_runs_do_not_speak_for_earlier_ones` in test_verdicts_and_inputs.py.

**Failed tries and cost:** adding runs now reads the earlier runs' records once.
