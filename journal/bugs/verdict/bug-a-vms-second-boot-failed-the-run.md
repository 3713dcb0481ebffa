# A VM's second boot failed the run

**Showed as:** a run failed, and so stopped a search, if a disk's journal aborted while its VM was handing back a reporter's unsynced files. If only a write failed then, nothing was doubted.

**Found by:** a tester of verdicts (model-run).

**Cause:** the records have ended by then, so the VM could leave no note and failed the run instead.

**Fix:** the VM's report has a warning of fixed text, which the summary keeps under the guest's name. Commands that rest on that guest are inconclusive. A field of the report would have changed the agents' format, and would have been lost with the outcome.

**Test:** `test_a_change_that_a_vm_loses_after_the_end_makes_only_its_commands_inconclusive`.

**Cost:** a failed write counts although its page may stay cached until it is read, as it does during the run.
