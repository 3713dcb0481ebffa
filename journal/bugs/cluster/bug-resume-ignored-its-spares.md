# `resume` ignored the spares of its cluster file

**How it showed.** A host that was added under `spares` got guests though no host was lost. A spare that was moved to `hosts` got none. Results were right.

**Found by:** a tester of the cluster under faults, by reading, and shown in a review of the fix for [replaced hosts](bug-replaced-host-took-its-successors-seat.md).

**Cause.** The spares' numbers were stored in the run's setup, and plans took them to be the last.

**Fix.** `resume` gives each listed host the role that its file says. One that is left out keeps its first role, so a spare still stands in for a dead host that is no longer listed.

**Test.** `test_resume_takes_its_spares_from_its_own_cluster_file`. Three of its five cases fail without the fix.

**Tries at breaking:** five more cluster files, among them one whose only host was new, one whose only host was dead, and two that made every first host a spare.
Each put the guests where it said, and had the right digest.
