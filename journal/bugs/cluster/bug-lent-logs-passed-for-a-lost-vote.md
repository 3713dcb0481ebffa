# A saved state's logs passed for those of a host that had lost its vote

**Found by:** a tester of histories.

**Showed as:** after a hang-up in the first moments of `run --from`, both `run` and `resume` refused the folder.

**Cause:** the state's logs are lent before the agent has a vote, and logs without a vote were taken for a run's last copies.

**Fix:** the host is marked as a founder before it is lent anything. That mark goes with the first ledger, so a founder's logs prove no lost vote.

**Test:** `test_a_hangup_before_the_first_summary_of_a_run_from_a_state_leaves_a_folder_that_run_takes`.

**Cost:** one more synced file for each local host.
