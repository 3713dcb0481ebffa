# `discard` waited for a host that was gone for good

**Found by:** a tester of the fixes to the operator's tools and to room.

**How it showed.** `discard --cluster FILE` exited with 1 on every try, although the file left out the host that was gone. Release 0.15.0 exited with 0. It also gave that host a second entry in `hosts.json`. A study with a run in doubt exited with 1 even after that run had been discarded by its own folder.

**Cause.** The [search for every host](bug-commands-missed-hosts-of-an-ended-run.md) remembered each host that the file lacked as an added one, and nothing could take that back.

**Fix.** Such a host is still called and named. It no longer fails a command whose named file leaves it out, if the run began with it, or if it was drained and an earlier try has named it. A member that joined later still counts, since no file need ever have had it. A discarded run is no longer in doubt.

**Test.** `test_a_file_that_leaves_out_a_member_that_is_gone_for_good_finishes_the_job`, `test_an_added_host_that_was_drained_and_is_gone_for_good_can_be_given_up` and `test_a_run_in_doubt_no_longer_fails_its_study_once_it_is_discarded`.

**Cost.** None.
