# A change of `disk.writeback` passed over the writes before it

**How it showed.** An event set `writeback: 3s` at 2 s, and a `kill` at 4 s still lost a write from the start. When an event
lengthened it, or its `for` ended, the kill spared a write that it should have lost.

**Found by:** a tester of guests, and a second who followed the lead (model-run).

**Cause.** The time of the sync was worked out once, at the first change, from the setting as it was then.

**Fix.** The time of the oldest change is kept under any setting, and each event works out the time of the sync again. A sync that
is under way goes on.

**Test.** `test_a_change_of_writeback_holds_for_earlier_writes`. Four of its five cases fail without the fix.

**Failed tries and cost.** None.

**Tries at breaking.** One [broke it](bug-writeback-counted-from-synced-changes.md): the oldest change could be one that had long been synced.
