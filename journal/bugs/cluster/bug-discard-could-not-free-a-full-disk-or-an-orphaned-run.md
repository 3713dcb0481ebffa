# `discard` could not free a full disk, or remove a run without a majority

**Found by** a tester of the operator's commands.

**How it showed.** It removed nothing while the results folder's disk was full, even if that was a host's disk. It called a detached run "going on" for ever once most of its hosts were gone, though `stop` found no majority. A second folder of a discarded run went on claiming two copies. For a folder that had not seen the end, the question did not mention the guests' files.

**The cause.** It wrote the summary first, and only for local hosts did it go on if that failed. Silent hosts always counted as able to run. A run that no host had was taken for a wrong cluster file.

**The fix.** It writes its notes afterwards if there was no room before. Silent hosts count as gone if the user names a new file, all of whose hosts answer. If the run's own hosts have nothing, `copies` becomes 1.

**The test.** `test_discard_frees_a_full_disk_that_also_has_the_results` and the two tests after it.

**The cost.** If the folder's disk stays full, the summary claims its copies until `discard` is given again, as the error says.
