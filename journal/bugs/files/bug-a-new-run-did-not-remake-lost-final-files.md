# A new run did not make lost final files again

**Found by:** a tester of histories.

**Showed as:** with both copies of a final pack gone, `resume --as-new-run` failed just as `resume` did, although the manual gives it as the remedy.

**Cause:** only a lost log sent a new run back to time 0.

**Fix:** a lost final file does too.

**Test:** `test_a_new_run_makes_lost_final_files_again`.

**Cost:** `--as-new-run` of an ended run reads its final files once more.
