# A link's line in the summary hid its fault

**Showed as:** an event that set only `jitter`, `queue` or `ecn` was listed in the same words as its end, which were those of the sound link.

**Found by:** a tester of verdicts and events.

**Cause:** the line gave only the bandwidth, the latency and the loss.

**Fix:** it ends with the jitter and the queue, if they differ from the start, in brackets. `verify` also accepts a summary with no such brackets, as earlier releases wrote.

**Test:** `test_a_links_line_gives_the_further_settings_that_have_changed`.

**Failed tries and cost:** the same for `ecn` showed nothing, since the records do not keep it. `test_a_links_line_gives_a_changed_ecn` is expected to fail.
