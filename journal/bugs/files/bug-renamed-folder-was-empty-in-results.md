# A renamed folder lacked its files in the results

**Showed as.** With an image, a folder from `files` was renamed. The results had only what was added to it afterwards.

**Found by:** a tester of guests' state.

**Cause.** The export knew that a folder had moved only if it came from the image, by comparing paths.

**Fix.** Every folder notes its first place. One that is elsewhere is exported whole, and so is a working folder that lies in one.

**Test.** `test_the_results_have_all_of_a_folder_that_was_moved`. A move that is taken back, by the guest or by a `kill`, does not count.

**Failed tries and cost.** None.
