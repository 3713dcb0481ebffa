# A refused study left an empty folder

**How it showed.** A new study whose hosts did not answer ended with status 2, and took back its files, but not the folders that it had made.

**Found by:** a tester of the command-line tools, model-run.

**Cause.** It kept only the folder's lock, and not the list of what it had made.

**Fix.** It removes them as a single run does. Neither now touches what has taken the path of a folder that was moved.

**Test.** `test_a_refused_study_leaves_no_folder`.
