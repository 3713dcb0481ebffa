# A run that needs no machine

The charter and the deputy's folder have since been replaced: see [the ledger as the only truth](the-ledger-as-the-only-truth.md).

## The problem

A run stopped with the machine of whoever began it, and stayed stopped until somebody typed `resume`. A lab's runs last hours.
`resume NEW --cluster FILE --run ID` already needed nothing from the old coordinator, and the votes already kept two coordinators from
committing at once. What was missing was somebody to type it, at the right time and not too often.

## The design

Each agent has a *caretaker* for each detached run. Caretakers share a *charter*, which says whether the run should be going, and pass on
the newest in every call. One of them runs a *deputy*: `resume_run` on a thread, in a results folder of its own. None of this decides what
is saved. A wrong choice by a caretaker costs a restore, and the votes see to the rest.

These were weighed on paper. Only the chosen ones were built, so there are no figures for the others.

| question | chosen | the other way, and why not |
| --- | --- | --- |
| Where does the deputy run? | On a thread of the agent | A child process would keep a crash from the agent. But it needs the key, a channel for its progress and a watch for its being stopped, and the seeded schedules cannot run it. An agent that dies is a fault that we survive anyway. |
| Who begins the run? | The user's command, until the first commit | If a host began it, refusals such as "does not fit" would come only with `attach`. The price is a second plan. |
| Where does "stopped" live? | In the charter | In the ledger, only a coordinator could write it, and `stop` must work while there is none. |
| When may a host stand? | Once a quorum of the newest ledger's voters has answered it, and none of them hears a coordinator | Without that canvass, a host that was cut off restarts a stopped run on its return, or unseats a sound coordinator. A majority of the *listed* hosts would be weaker than `resume`, since members dwindle one at a time. |
| Is a failure final? | Yes, unless hosts were lacking or the coordinator's own disk failed | Trying again after `repeated differently` would hide it, since what was never saved does not bind a `resume`. If every failure were final, a coordinator that was cut off would stop a healthy run when the cut healed. |
| How is the coordinator watched? | Each host calls it, the less often the further back it is in line | Heartbeats to all would cost the coordinator a thousand calls several times in each timeout. |

The seeded schedules found one hole in that list of passing failures: a rotten tape in the deputy's folder failed the whole run. Any error
that names that folder now removes it, and another host takes over.

The deputy's folder costs its host one more copy of the records, and a successor must read them all before it goes on.
