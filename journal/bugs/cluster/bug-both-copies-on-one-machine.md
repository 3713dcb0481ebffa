# Both copies stayed on one machine after another machine's host was back

**How it showed.** Two hosts shared a machine, and a third, on another, was away for a while. The run completed with all three
as members, but once the shared machine was lost, `collect` could not reach the end.

**Cause.** A repair chose a file's second keeper among those that had it, if there were two, and so never looked at the other
members' machines.

**Fix.** `choose_keepers` first narrows the members to those on another machine, and only then prefers one that has the file.
Room comes before the machine, since a copy that is refused is none. The copy that is left over is removed like any third.

**Test.** `RoomSchedules.CopiesPartAgainWhenTheOtherMachineIsBack`.

**Cost.** What was saved during the absence is copied once more, and `saved_until_ns` waits for that.

**Tries at breaking it.** On real agents, the other machine's host came back once from a long pause and once wiped. Both times the run completed,
and `collect` from that host alone gave its digest.
