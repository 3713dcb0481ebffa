# A study's logs showed guests' output to every user

**Showed as.** A failed guest's last lines lay in a file of mode 0644.

**Found by:** a tester of the operator's tools.

**Cause.** The log was opened with the default mode.

**Fix.** The logs of studies and of `shrink` have mode 0600.

**Test.** `test_a_study_shows_its_guests_output_to_no_other_user`.
