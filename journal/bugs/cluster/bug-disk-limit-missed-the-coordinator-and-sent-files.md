# `--disk` missed a coordinator's folder and sent files

**Found by:** a tester of the operator's tools.

**Showed as:** a detached run with `--disk 40MB` had over 60 MB on the host that coordinated it.

**Cause:** a host's stock listed neither folder, and only the disk's free room bounded the spare copy of the records.

**Fix:** the stock counts both. The spare copy goes once it takes an eighth of the limit, or any host has reached half of it.

**Test:** `test_a_detached_runs_coordinator_keeps_within_the_limit` and `test_sent_files_count_towards_the_limit`.

**Cost:** a run whose sent files were its only excess now fails for its limit.
