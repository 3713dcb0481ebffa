# Running Antithesis's test commands

**Test commands were taken out before 0.16.0.** Commit 299ab9cb has the code.

## Problem
Six of eleven public set-ups keep their workload in `/opt/antithesis/test/v1`. simclock started their containers, ran none of it, and could pass.
The rules are Antithesis's published reference for test commands, and its page on pausing faults.

## Who chooses the commands

| Design | Why not |
| --- | --- |
| Draw `exec` events before the run | A serial driver may start only when the others have ended, and nobody knows that instant beforehand. A cue falls only once, and 100 ms late. |
| One program in each guest, all following one drawn plan | Two guests cannot keep each other's serial drivers out without talking. |
| A leader among those programs | A fault that strikes it loses the plan, and `first_` would run again. |
| **A guest of its own that conducts, and a follower in each guest** | Chosen. |

All of it is ordinary guest state, so checkpoints, moves, saved states and replays needed no code. The conductor is on no side of any partition.
It draws from `getrandom` each time and not from a generator of its own, so `reseed` reaches it and `explain` can find the choice that mattered.
The init got one role, which starts the follower whenever one of the guest's own programs runs. As a second `run` process it would have changed what ends a container.

`setup_complete` is an SDK's report, and so a note and no line. A watch with a pattern that no line can match stands for it, which needed no new kind of sign and no new format.

## Quiet spells
`ANTITHESIS_STOP_FAULTS` stops faults at once. Here routes and packets' fates are worked out ahead from faults that are known ahead, and news takes 100 ms. Faults that can be called off any number of times would reach into all of that.
So the spells are fixed before the run, and the command waits for the next that is long enough. Its caller gets the same promise, that no fault holds for so long after it returns, but later.

The spells depend only on `duration` and the settings. Had they been the gaps between the drawn faults, each guest's environment would depend on the faults: no study could share a warm-up, and each step of `shrink` would move every address.

For the same reason `from` is fixed, and not counted from the end of `first_`. A set-up that is not over by then fails the run and says so. Idle time costs nothing, so a late `from` is cheap.

## On by default
A scenario whose image has the folder gets another digest than in 0.15.0. With a key to turn it on, the old false pass would have stayed the default.

## Not tried
No public set-up was run, since their images cannot be fetched here. The tests use shell scripts, and hold the instants that those print against the published rules.
