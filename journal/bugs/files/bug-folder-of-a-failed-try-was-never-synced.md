# A folder that a failed try had made was never synced into its parent

**How it showed.** In a check of the promises (seed 2086), a power cut after a completed run took its whole results
folder. The hosts still had everything.

**Cause.** A first `resume` made the folder, and failed when the sync of its parent did. The next found the folder there,
and synced only what it made itself, which was nothing. A user's own `mkdir` has the same effect, and so it was for a
study's folder and an agent's data folder.

**Fix.** `sync_way_to` syncs every folder above its own on that file system, whoever made them.

**Test.** `test_a_folder_from_a_try_that_failed_is_synced_into_those_above_it` in `test_disk_errors.py`, for a run, a study
and an agent.

**Failed tries and cost.** Each command and agent syncs a few more folders as it starts, and an agent whose syncs fail
does not start.

**Tries at breaking it.** Runs by an unprivileged user were watched with `strace`: in new nested folders, below a read-only mount,
below parents that cannot be written or listed, through a link, and on a tmpfs and a bind mount. All completed, and synced each folder
above that they could read and write. Four folders that cannot be made were refused with status 2. Links, parents that cannot be
listed and `link/..` broke it; see [the way to the results](../records/bug-way-to-the-results.md).
