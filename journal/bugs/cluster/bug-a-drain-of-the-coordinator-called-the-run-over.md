# A drain of the coordinator called the run over

**Showed as:** beside an `attach`, `hosts drain` of the coordinating host sometimes failed with "no longer running".

**Found by:** a tester of hosts, and a tester of the operator's tools (model-run).

**Cause:** `attach` copied the departing coordinator's "interrupted" into the summary, and `hosts` went by that.

**Fix:** `attach` takes a status only from the ledger that ends the hosts' custody, and `hosts` asks the ledger too.

**Test:** `test_attach_follows_a_run_to_new_hosts_and_never_calls_it_interrupted` and `ChangedHosts.AttachNeverTakesAHandOverForTheEnd`.

**Failed tries and cost:** none.
