# A resume without a majority changed the folder's cluster file

**Showed as:** after `resume --cluster` with a file that listed one host of three, a plain `resume` had no majority either.

**Found by:** a tester of the cluster's fixes (model-run).

**Cause:** the summary took the file as soon as one of its hosts knew the run.

**Fix:** it takes the file only if its hosts are a quorum. `collect` of an unfinished run takes it only if it leaves no host out.

**Test:** `test_a_resume_without_a_majority_leaves_the_folder_its_cluster_file`.

**Failed tries and cost:** none.
