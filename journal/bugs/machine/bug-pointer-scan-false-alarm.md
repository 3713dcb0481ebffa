# The tests' search for stray pointers raised false alarms

**How it showed.** In unreleased work, about one conformance run in 600 failed because a guest's arena held a word such
as 0x70476900.

**Cause.** That word is "iGp", and the worker's heap lies at 0x70...... The likely source is the end of the scratch
folder's random name, left in a reused block. This was found by reading, and was not reproduced on this tree.

**Fix.** The name's random part is digits, which never spell such an address. The search itself is as strict as before.

**Test.** Every guest run of the conformance programs makes the search.

**Failed tries and cost.** A fixed subfolder would not help, since a path keeps each of its parts as a string. No cost.

**Tries at breaking:** a tester of the prices met another in 1 of 12 random guests: the time at which a loop was next to be timed. 50 ms of work
is 0x70de9fd8, as is 1.9 s in nanoseconds, and any change of prices or environment draws such numbers afresh. `run-guests` now moves its heap to
0x2a79b000000, which takes some milliseconds, and that guest passes. The search still covers the whole heap.
