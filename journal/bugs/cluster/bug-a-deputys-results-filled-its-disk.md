# A deputy's results filled its host's disk

**Showed as:** five hosts completed a run with none of them half full. With `--detach`, three filled up in turn, and the run failed. A small spare that had coordinated stayed full
for good.

**Found by:** a tester of the promises (model-run).

**Cause:** a deputy wrote a whole results folder, which no plan counted and no user read. It was removed only if an error's text named it.

**Fix:** a deputy writes no output or files. It keeps the records as a spare copy until its disk has lost an eighth of its free room, and compares endings by checksums in memory.
The folder goes when a deputy fails, or another has saved something.

**Test:** `test_the_host_that_coordinates_needs_no_room_for_the_results` and `Takeovers.OfACoordinatorWithoutRoomMayRepeatTheRunFromItsStart`.

**Failed tries and cost:** keeping nothing at all is simpler, but a small run would lose its refilling from that folder. A deputy has no bookmark, so after a restart it reads all
logs again. One that has dropped its records leaves a repeat from time 0 to a successor. That was first signalled as damaged records, which the reader took for a host's damaged
log: 64 hosts were blamed in a row.
