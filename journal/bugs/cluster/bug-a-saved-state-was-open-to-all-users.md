# A saved state was open to all users

**Found by:** a tester of the operator's tools.

**How it showed.** With `--save state --out results`, any user could read the guests' memory under `state/agents`, and a guest could be sent it.

**Cause.** No agent ever ran on those folders, so nothing closed them.

**Fix.** They are claimed as an agent claims its own, before anything is put there. A state that 0.15.0 saved in this way stays open until its owner closes it.

**Test.** `results/test_privacy.py`, the test of a state.

**Cost.** None.
