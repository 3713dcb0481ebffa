# A power cut after the end took the final files' parity

**How it showed.** Two hosts lost power just after a run had completed. Their parity came back as zeros, nothing noticed, and one flipped bit then lost a last copy.

**Found by:** a tester of the store of blocks.

**Cause.** Parity was never synced, since the patrol makes it again. But the patrol stops at the end, and never reads the final files.

**Fix.** A final file's parity is synced with it. That of the logs and the scenario's files is synced as a host accepts the end, and renewed parity at once.
When `collect` or `resume` checks a final file, the same reading checks its parity, which is made again if it differs.

**Tests.** `test_parity_is_synced_before_the_run_ends` and `test_useless_parity_is_made_again`.

**Cost.** Two more rounds of syncs at the end of a run. A final file that a host already has is read again whenever it is asked to keep it.

**What is left.** After the end, nothing renews the parity of logs, and `collect` checks no copies of a run with one host.
