# `verify` passed a summary that its records belie

**Showed as:** a failed run that was called `completed` passed, as did wrong `tcp`, `virtual_seconds`, `events` and `saved_until_ns`, any verdict beside `ended: false`, and a
damaged `scenario.yaml` or `replay`.

**Found by:** a tester of the tools (model-run).

**Cause:** the audit compared only the digest, the packets' totals, and an ended run's metrics and verdict.

**Fix:** it works out the events and times again from the records. The status and TCP's totals come only from guests' last reports, so `records/outcome.json` keeps them.
`verify` also checks the two files' checksums.

**Test:** `tests/e2e/results/test_changed_folders.py`.

**Failed tries and cost:** a checksum inside the summary was not tried: whatever rewrites the summary would seal a changed one. A run syncs one more small file. A folder of 0.9.0 has no
such file until it is collected, so its status is not checked.
