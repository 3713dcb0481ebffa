# Four more ways to overlook a client

**Showed as:** a check passed although a client was paused for good, or an audit was killed whose command had found nothing elsewhere. `last` hid one process's figure behind another's in the same guest.
A stopped client's output ended in mid-line at 4,096 bytes, and the lines that it lost were the bad ones.

**Found by:** a tester of a lab's experiments (model-run).

**Cause:** a pause left no note. A command that had once finished in silence was taken for a chore. Own figures were kept by guest. A cut line counted only if it matched.

**Fix:** guests note pauses, and a process that is paused at the end counts as ended by an event. Only a chore that never began is left out. Own figures are kept by process.
A client that never finished fails a metric's check if its last write had 1,024 bytes or more and ended in mid-line.

**Test:** `test_a_client_that_is_paused_for_good_has_not_lasted` and the next three in tests/e2e/studies/test_witnesses.py.

**Failed tries and cost:** failing for any unfinished line would fail a client that prints dots. Holding each `exec` to the bounds would fail a lag that is sampled each second and need only be 0 at last.
A buffer that never filled, or that ends with a line as Python's does, leaves no sign.
