# A local agent made a moved results folder again

**How it showed.** A results folder was moved just as an epoch's workers started. The command failed as it should, but left `agents/` at the old path, where a new run was then refused.

**Found by:** a reading of every place where an agent makes folders (model-run).

**Cause.** Scratch folders, the scenario's files and a checkpoint's folder were made with all the folders above them.

**Fix.** Each makes only its own. A VM's scratch folder, and a sent file's, still make those above.

**Test.** `test_nor_do_they_as_their_workers_start`.

**Cost.** None.

**Later.** A sent file's folder no longer makes those above. And a backup that was swapped in under a live command had its votes set aside, since local agents took them for their own, rolled back. An agent now compares
the folder's inode with the one that it joined in. `test_local_agents_leave_the_votes_alone_in_a_backup_that_takes_their_folders_place` shows it.

**Not taken.** Anchoring agents as commands are. Their workers and VMs are other processes that go by paths, and an agent must follow a disk that is put back.
