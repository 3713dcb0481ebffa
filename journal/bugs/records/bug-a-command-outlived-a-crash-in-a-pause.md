# A command outlived a crash, and was listed when it had not run

**Showed as:** a guest was paused from 1 to 6 s, with an `exec` at 2 s and a `crash` at 3 s. The summary said that the command ran at 2 s, and missed no event. It really began at 6 s, after the crash, and ran to its end.

**Found by:** a tester of verdicts and events.

**Cause:** a power loss dropped the commands that had yet to start, but a crash did not. And the summary gave every outcome its event's planned instant.

**Fix:** a crash drops them too, and they are missed. A command that starts as a pause ends gets a further note, and is listed at that instant. Records without the note read as before, so their summaries still verify.

**Test:** `test_a_command_that_waits_in_a_pause_dies_of_a_crash_or_is_listed_when_it_ran`.

**Failed tries and cost:** an `exec` that a `crash` follows within 100 µs may now be missed, as one that a `kill` follows was already. The end of a crash's `for` in a pause is still listed at its own instant,
when the crash lets the guest go. Its programs run once the pause is over, as they do after a `kill`.
