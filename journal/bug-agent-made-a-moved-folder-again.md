# A local agent made a moved results folder again

**How it showed.** A results folder was moved just as an epoch's workers started. The command failed as it should, but left `agents/` at the old path, where a new run was then refused.

**Found by:** a reading of every place where an agent makes folders (model-run).

**Cause.** Scratch folders, the scenario's files and a checkpoint's folder were made with all the folders above them.

**Fix.** Each makes only its own. A VM's scratch folder, and a sent file's, still make those above.

**Test.** `test_nor_do_they_as_their_workers_start`.

**Cost.** None.
