# `stop` and `hosts` missed a moved study's hosts

**Found by:** a developer, by reading.

**Showed as:** both looked for the cluster file at the study's old path.

**Cause:** they read the path from the summary themselves.

**Fix:** they use `cluster_file_for`, as all other commands do.

**Test:** `test_stop_finds_the_hosts_of_a_moved_studys_run`.

**Cost:** none.
