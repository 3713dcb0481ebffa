# A host is its disk, and a rack is never inherited

## The problem

Four fixes in a row had each moved the same error. A rack was inferred from an address, a disk id, `/etc/machine-id` and the cluster file, in three places: the survey, the
table of numbers, and the coordinator's desk. On the real programs, three cases lost saved records with one rack, and none warned: `collect` got 6.6 of 17.4, 5.2 of 53, and 0 of 106 seconds.
The input does not decide the answer. An empty disk at a known address may be the same machine, a clone, or a stranger in another rack.

## The rule

One pure function, `greet`, takes the table and an agent's answer. A rack comes from the agent's flag, or from a user's word for that very disk. With neither, the host counts as no second rack.
`HostNumbers`, the machine id and `overruled_rack` are gone. A link now asks the desk before it enlists an agent, and again after.

## Options

| Question | Taken | Rejected, on paper |
| --- | --- | --- |
| Does a new disk get a new number? | It takes the number of the host that it retires. | A new number needs a new link, uses up the 1,000 numbers, and renames hosts in scripts. A number carries no rack, so it is safe to pass on. |
| How does a user's word reach an empty disk, whose id is drawn anew at each call? | It is tied to the agent's process until the disk votes. | Tying it to the address is the old bug. |
| `resume --cluster` with a line that differs from the run | Refused, unless the agent's flag agrees or the address is new. | "The newer word wins" puts both copies in one rack when a script passes the same file after a swap. Remembering where each word was given catches that, but not a file that `hosts add --rack` has overruled. |
| `attach --cluster` with such a line | It warns, and passes a rack on only with a new address. | Voiding the rack would let a reader's old file take a true second rack away. |
| Guests on a host with no sure rack | It keeps them, and its files get one more copy. | Keeping guests off it would idle a replacement, and could leave no room. |
| A study, whose hosts have no disk in any one run | The file's rack holds for the first agent's process. | Taking the line for each new run would give a replacement its predecessor's rack. |

## One state

A host is joining, member, leaving or drained, and `had_sigterm` says whether a drained one may return. That replaces `is_drained`, `has_left`, `draining_`, `terminated_` and the drained machines.
Three of the eight flags stay, since they are not the table's to own. The roster's `is_leaving` is how far an epoch has come with a drain, and a kept-back drain clears it.
The desk keeps a timer for a drained host's last connection. The agent's file `released` is another machine's receipt.

## The migration

Logs hold sealed ledgers, whose seal hashes the charter in the eighth format. Old data can have `is_drained` and `has_left` both set, which one state cannot say. Folding them would
break those seals, and lose ledgers that only logs have. So `left_before_drain` keeps that bit, and a unit test holds all combinations against the old bytes.

## What the change brought to light

Asking the desk first shifted the schedules, and two old races showed in seeds that CI runs.

- An agent that had had SIGTERM and then reconnected did not count as shutting down until it asked again. In a shutdown of all seven hosts, two were drained in that gap. The agent now says so in its answer.
- An agent that learnt of its release from other hosts did not note it. At a later SIGTERM, with those gone, it exited with 1. It now writes `released`.

Two bugs of `hosts add` went too. It answered from a check that an earlier addition had left, and so undid a drain. A check is now thrown away if the table has changed since it began.
It also refused a disk that had just moved, since its old connection had not yet timed out. It now waits until the old address either speaks again or is given up.

## What a tester found

A tester (model-run) tried the first version on real agents.

- A run that died before its first ledger was resumed with no racks at all, since only ledgers had them. Each founder's disk now keeps the rack that `run` was given for it.
- Racks that were written into the remembered file of a run without racks were ignored in silence. They are now warned of.
- A refused copy of a disk took its original's place and rack when the original restarted. The coordinator now remembers that it has heard both. A later coordinator does not.
- An old file with the addresses spelt otherwise counted as a move of every host. A move now needs the disk to be gone from its old address, and always warns.

The storm's first oracle was wrong in 1 of 11,000 seeds: a snapshot brought back a disk that an empty one had retired, and that rightly has no rack.
With inheritance put back into `greet`, 3 of 300 seeds fail.

## What is still believed

A wrong flag, a disk with a named rack that is moved or cloned block by block without a word, and an old file that the user gives to `resume --cluster` for an empty disk.
