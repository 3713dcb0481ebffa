# An `Always` hid a `Sometimes` with the same message

**Showed as:** a `Sometimes` that was never true passed.

**Found by:** a tester of saved states (model-run).

**Cause:** assertions were merged by their messages alone.

**Fix:** they are merged by message, kind and id, in a run and over a study.

**Test:** `test_every_byte_of_a_report_counts[namesake]`.

**Failed tries and cost:** parting them by their place in the source too was not built. The SDKs report only the first outcome of each id, so the second place would seem never to be reached.
