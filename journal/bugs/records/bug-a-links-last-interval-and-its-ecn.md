# A link's use in the last interval was too low, and its `ecn` was not kept

**Use.** A run that ended amid an interval divided that interval's bits by all 100 ms. Dividing by the part that was run is not enough: packets that are on their way at the end still cross their ports, and count there.
In the test that would give 0.5 for a link that was used for 0.25. The report replays the trace anyway, for the longest waits, so it now takes off what began to leave after the end.
With `trace: off` there is no replay, and the map's figure stays a lower bound.

**`ecn`.** The summary's lines are made from the records, whose specs lacked it. They now have `ecn_bytes` or `ecn_packets`.

**Tests:** `test_the_use_of_a_link_in_a_run_that_ends_amid_an_interval` and `test_a_links_line_gives_a_changed_ecn`.
