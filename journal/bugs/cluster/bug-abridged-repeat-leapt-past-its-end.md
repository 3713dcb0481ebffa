# An abridged repeat leapt past its end, and lost records that were called saved

**Found by** a tester of room, before any release had it, with faults drawn around abridged repeats. It hit 12 of 38 runs.

**How it showed.** A run failed with "lacks records from 4.8 s on, which the hosts have saved", or its workers kept aborting with "a segment ends before its last interval".

**Cause.** A worker stopped abridging when it closed the last saved interval. But a worker leaps over idle intervals, and never closes those. If it was idle there, it went on abridging,
and the hosts saved segments whose records no epoch had. The first tests had no output after such a gap, or no gap.

**Fix.** One function of the `SegmentCutter` moves to another interval, and it cuts the abridged segment whenever it reaches or passes that end. The `Recorder` refuses an abridged segment that passes it.

**Test:** `test_an_abridged_repeat_keeps_what_follows_an_idle_time_across_its_end`. The checker now knows abridged segments too, and counts none as a copy.

**Cost:** none.
