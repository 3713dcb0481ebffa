# A detached run stood still, though a command had found its moved hosts

**Showed as:** "the run does not go on", in six of the storm's seeds.

| Seeds | What had happened |
| --- | --- |
| 26200, 38160, 58864, 73374 | One of two hosts moved. `hosts add` found it, but failed with `no majority`, and the other host waited for ever. |
| 29617 | Two of four hosts moved. `attach` found them, and was cut off before its second look at all the hosts. |
| 71780 | The coordinator's host moved to an address that the others knew from an old hint. They chose it, but it never took over. |

**Found by:** [the storm](../../decisions/cluster/the-storm.md).

**Cause:** only `attach` and `stop` passed new addresses on, and only in their next canvass. And a caretaker compared the chosen host with its own place in its own canvass, which it lacked if it did not know its address or could not call it.
It still told the others that it could stand.

**Fix:** the one function that canvasses tells all who answered of any new address before it returns, for commands and caretakers alike. `hosts add` also canvasses the address that it was given, if no host is at work.
A caretaker that does not find itself does not stand.

**Test:** the four of `NewAddresses`. The six seeds pass, but 29617 and 71780 now take another course.

**Failed tries and cost:** none failed. While an address differs from the ledger's, a canvass calls each host twice.
