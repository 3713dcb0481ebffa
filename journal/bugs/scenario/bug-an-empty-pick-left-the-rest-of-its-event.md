# An event whose pick found nobody still did the rest

**Showed as:** `kill: [{last_printed: …}, b]` killed `b` although nobody had printed the line, and a partition still parted its other sides. The
manual had promised that such an event does nothing.

**Found by:** a tester of time and the network.

**Cause:** only the candidates of a pick hung on it. 0.10.0 changed the warning, and not what happened.

**Fix:** the guests that an event names hang on its first pick, and no pick hits anyone unless all of that event's have found a guest. A guest that is
picked twice, or picked and named, is hit once; it used to get two signals or commands.

**Test:** `test_a_pick_that_finds_nobody_calls_its_event_off`, and `test_drawn_outcomes.py`.

**Failed tries and cost:** agent data has version 8. Picks in earlier records lack the new keys, and are read by their old rule.
