# A command whose folder was moved wrote into the next one at that path

**How it showed.** After `mv out out.old` under a live run, and a second run into `out`, the first overwrote the second's summary, tapes and
output, and could exit with 0. A study started its remaining runs in the new study's folder, whose table took them in.

**Found by:** a tester of the command-line tools, model-run.

**Cause.** The lock is on the folder's inode, but every write goes by path.

**Fix.** Each writer keeps the folder open as a `HeldFolder`, and gets the path only from that, which first checks that the path still
leads there. Otherwise the command fails and writes nothing, not even a summary. The folder is then as after a crash, and `resume` goes on with it.

**Tests.** The first two of tests/e2e/test_folders_in_use.py.

**Not taken.** Writing through the open folder, so that a run follows a move. Local agents, workers and every message have the path.

**Cost.** Two more system calls for each file that is written.

**Tries at breaking:** by a review of the fix, model-run. A run on two hosts was moved at seven moments, and a study at one. Each failed at once, and all that had stored
their setup resumed to the right digest. Local agents that were just starting made the old path again, which then barred the next run. They now make nothing above
`agents/`: `test_local_hosts_do_not_make_a_moved_folder_again`. One that is already making a run's folders may still do so. Relative paths, links, `.` and a user
other than root gave no trouble. One try broke it, and has been mended: [a write that is held up](bug-held-up-write-reached-the-next-folder.md).

A tester of the results, model-run, moved a run on three hosts at eight moments in the 120 ms after its first summary. Each failed, and nothing came back at the old path.
