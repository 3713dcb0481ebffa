# Guests record what their events did

**Problem.** A study could say that a store survived faults that it never met. The summary went through the plan again and called that the past. Testers found seven ways in which it
was wrong, each in another special case of `past_events` or `describe_events`.

**Options.**

| Option | Why not, or why |
| --- | --- |
| Teach the reader more rules | Whether a crash finds a process depends on exits, restarts and daemons, and whether an `exec` starts depends on a later kill. It would be a second init. |
| Put outcomes in guests' last reports | An interrupted run has none, `verify` could not check them, and a saved state would have to carry them. |
| Notes in the records, by the event's number | A run from a saved state may number its events otherwise, so the state's notes would name the wrong ones. |
| Notes, by the event's rank among its guest's events with the same cue | **Chosen.** A state serves a scenario only if those lists agree so far. Notes are not in the digest. |

**What decides what.** `Services::take_event` is the one place where either kind of guest takes an event, and it notes the outcome. That of an `exec` waits until the process starts,
and that of a `corrupt` until its bits are flipped. A VM's init tells when its last process has gone, since a crash may find only a daemon. Links and partitions cannot decline an
event, and many workers apply each. So they have no notes, and the reader asks the same functions as the workers, with the recorded cues and picks.

Kills or pauses that are certain to overlap are still merged as the scenario is read, which records whom each has missed. Leaving that to the guest would leave it the ends of their
`for`s too, and an end that starts nothing would keep a run from ending early.

**What counts.** An occurrence is missed if any guest that it names was not hit. A kill of a guest that is off is missed, but may keep it off longer, so its warning never says "did
nothing". A `start` or `resume` is for whichever of its guests need it, and a run need not wait for one.

**Earlier records** have neither occurrences nor notes. `records/analysis/earlier/outcomes.cpp` presumes both, and the same code then tells of them.

**Cost.** The end of a run whose guests have events, and its `verify`, read the tapes' output once more, as a metric does. That was not timed.
