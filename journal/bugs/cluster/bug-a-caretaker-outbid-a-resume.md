# A caretaker outbid a `resume`

**Showed as:** "another coordinator has taken over", for a `resume` that was given just as a deputy ended. Also, a deputy failed on the torn `hosts.json` of its own folder.

**Found by:** the storm.

**Cause:** the caretaker looked for commands in its canvass, which is seconds old by its ballot.

**Fix:** the host that takes the ballot decides, and refuses while it serves a command. A deputy passes over that file.

**Test:** `Commands.AResumeIsNotOutbidByACaretakersOldCanvass`.

**Failed tries and cost:** none.
