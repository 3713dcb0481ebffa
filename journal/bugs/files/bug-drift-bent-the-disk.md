# A change of `clock.drift` bent the waits for the disk and the uplink

**How it showed.** An `fsync` of 10 s took 11 s when an event slowed the guest's clock by 10% meanwhile. Reads, waits for mapped pages and
waits for room on the uplink moved too.

**Found by:** a review of [the fix for TCP's timers](../kernel/bug-tcp-timers-ignored-drift.md) (model-run).

**Cause.** A change of drift moved every timer and every call's deadline, as if each stood for a reading of the guest's clock.

**Fix.** Each deadline has a `TimeBase`, and those of the disk and the uplink keep true time. A call's own timeout, put aside while it
waits for the disk, is kept in the guest's time.

**Test.** `test_a_change_of_drift_leaves_the_disk_and_the_link_their_times`.

**Failed tries and cost.** None. Digests change where an event changes the drift during such a wait.

**Tries at breaking.** By a review of the fix, model-run. Every kind of timer and of deadline was read for its base, and none was wrong. Syncs, mapped
files and writeback under changing drift, kills and pauses gave one digest and the same files across six restores.
