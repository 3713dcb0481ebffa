# A folder that a failed try had made was never synced into its parent

**How it showed.** In a check of the promises (seed 2086), a power cut after a completed run took its whole results
folder. The hosts still had everything.

**Cause.** A first `resume` made the folder, and failed when the sync of its parent did. The next found the folder there,
and synced only what it made itself, which was nothing. A user's own `mkdir` has the same effect, and so it was for a
study's folder and an agent's data folder.

**Fix.** `create_folders_durably` syncs every folder above its own on that file system, whoever made them.

**Test.** `test_a_folder_from_a_try_that_failed_is_synced_into_those_above_it` in `test_disk_errors.py`, for a run, a study
and an agent.

**Failed tries and cost.** Each command and agent syncs a few more folders as it starts, and an agent whose syncs fail
does not start.

**Tries at breaking it.** Runs by an unprivileged user were watched with `strace`: in new nested folders, below a read-only mount,
below parents that cannot be written or listed, through a link, and on a tmpfs and a bind mount. All completed, and synced each folder
above that they could read and write. Four folders that cannot be made were refused with status 2. Three things are open:

- The folders above a link's target are synced, but not the one that holds the link. A power cut could take a new link, though not
  the results.
- A folder made in a parent that can be written but not listed is still not synced into it, and nothing says so.
- An older bug: `ResultsFolder` drops `link/..` from a path as text, where the kernel follows the link. So `run --out link/../R` writes
  where `verify link/../R` does not look, and a study there is split over two folders and calls its completed runs failed.
