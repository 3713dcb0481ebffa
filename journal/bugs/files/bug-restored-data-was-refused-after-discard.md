# Restored data was refused after `discard`

**Found by:** a tester of the operator's tools.

**How it showed.** With `agents/` back from a backup, `files --out` still said that the files had been discarded.

**Cause.** It went by the summary's `discarded`, which nothing cleared.

**Fix.** It asks the hosts, and uses the mark only to explain a loss. A count of two copies clears the mark.

**Test.** `test_hosts_data_that_was_restored_serves_again`.

**Cost.** None.
