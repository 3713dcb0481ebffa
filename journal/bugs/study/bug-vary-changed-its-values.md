# `--vary` changed or ignored its values

**Showed as:** `08..10` ran 8 and 9, `o'neil,b,c` was one run, and `--duration` undid a varied `duration: "{{d}}"`.

**Found by:** a tester of the tools (model-run).

**Cause:** a range was printed from its numbers; any quote began a quotation, closed or not; and an overridden key still counted as a use of its variables.

**Fix:** a leading zero pads, as in a shell. An apostrophe within a word is text, and any other open quote or bracket is refused. A key that a flag overrides uses nothing.

**Test:** `test_a_study_runs_the_values_that_were_typed` and the two after it.

**Failed tries and cost:** none.
