# Tests shared the folder that pytest was started in

**How it showed.** One run of CI failed `test_a_mistyped_run_id_leaves_no_folder[new/-resume]` with "cannot write results to
.../new/: No such file or directory". It had passed 20 loops, and 25 more with its six cases side by side did not fail.

**Cause.** A rig's commands enter its namespaces with `nsenter --wd`, which also takes the working folder of the rig's first
process. That was pytest's, the root of the repository. So the test's six cases all made and removed the same `new/` there, and one
removed it between another's `mkdir` and `open`. The test also looked for the leftover folder in its own scratch folder, where
none could ever be, so that half of it asserted nothing. Two real commands can meet in the same way, which is a bug of its own.

**Fix.** Every end-to-end test now works in its own scratch folder, by a fixture in `conftest.py`.

**Test.** `test_a_relative_folder_is_made_where_the_command_runs` in `tests/e2e/test_cluster.py` fails every time without it.

**Cost.** None.
