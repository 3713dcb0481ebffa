# A run on one host called its state's records saved

**How it showed.** A run on one host that went on from a state of two hosts had the state's instant as its `saved_until_ns`.

**Found by:** a tester of upgrades and saved states.

**Cause.** It kept that part of the state's ledger, though it has one copy of those records.

**Fix.** For one host, the lent ledger says that nothing is saved, as that of a state of one host does.

**Test.** `test_a_run_on_one_host_calls_nothing_saved_that_its_state_did` in `test_saved_states.py`.

**Cost.** None.
