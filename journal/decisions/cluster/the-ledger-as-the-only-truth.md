# The ledger as the only truth about a run

## The problem

In 0.9.0, plain commits and recoveries passed every check, and yet testers found 26 bugs in detaching, taking over, draining and adding. Those kept their state beside the ledger: a charter that spread by gossip,
a list of hosts that nobody acknowledged, a setup without a version, and two files of the results folder. Each had its own idea of the newest, and all knew hosts by address.

## The design

All of that is now in the ledger, as [Takeovers and drains](../../../docs/internals/takeovers.md) describes. The options were weighed on paper, and only the chosen ones were built.

| question | chosen | the other way, and why not |
| --- | --- | --- |
| Who writes "stopped", if no coordinator is there? | Anyone, by an epoch of one ledger that a quorum accepts | [The first design](detached-runs.md) assumed that only a coordinator could. A whole epoch needs every file, so a run that waits for hosts could not be stopped. |
| Is a quorum enough, when a commit needs every voter? | Yes | That ledger claims no commit and allows no pruning. It only has to be seen by every later election. |
| How does `resume` take a run back? | By an election | With a `stop` first, every failure between the two leaves the run stopped. |
| Who wins if a deputy and a `resume` start together? | The agents turn the deputy away | Outbidding again and again has no bound, and two commands would duel too. |
| What does a command do that meets a history which was saved further? | It leaves that host out until it has caught up | Its folder holds one history, and knows epochs by their numbers alone. To fail would end a run that can complete rightly. |
| Where is the other history kept? | In hard links inside the run's folder | A copy needs room. A folder beside the run would outlive its removal. |
| Is a host that left by SIGTERM undrained? | No | Three of five hosts could then not be retired in turn. The price is that a snapshot from that time has two hosts, and host0 can elect itself. It saves nothing alone, and gives way, but see [what it did with an empty disk](../../bugs/files/bug-an-old-disk-and-an-empty-one-saved-a-second-history.md). |

## The cost in availability

A new coordinator needs a majority of all the undrained hosts, and not just of the last voters. A coordinator that stays alive still outlasts one loss after another.

| Hosts lost one at a time | A takeover or `resume` in 0.9.0 needed | It now needs |
| --- | --- | --- |
| of 2 | host0 | host0 |
| of 3 | as few as 1 | 2 |
| of 5 | as few as 1 | 3 |
| of 40 | as few as 1 | 21, or 20 with the lowest |

Below that, the run waits for hosts, or goes on with `--as-new-run`. Draining a dead host, or leaving it out of a `resume`, takes it off the count. A drain that would leave no such majority is refused.

The hosts' data is of format 7. A vote is about 50 bytes longer for each host. A commit that changes no host is as long as before, since both new parts lie in the ledger's sealed past.

## Wrong guesses

- The empty charter and custody of a sealed ledger still took 97 bytes, and a test of a commit's size failed. They are now left out.
- We took seals to be short-lived, and hashed the new parts into all of them. But logs hold sealed ledgers, so 0.8.0's sample, without its votes, gave 100 ms of 400. A ledger without a charter now has its old seal.
- `hosts` asked one agent after another. Two dead ones used up its whole patience, and a drain that had worked was called a dead run. It now asks those that a canvass has found at work.
- `stop` took its epoch's number from a canvass that had waited 5 s for dead hosts. Deputies that were taking turns at waiting had outbid it by then, in 2 seeds of 60. It now bids once more.
- That change counted every answer to the ledger as a yes, so a `stop` that was outbid at the last step reported success. `Detached.AStoppedRunStaysSoWhoeverMissedIt` met it ten minutes later, when
  another change had shifted its seeds. `Commands.AStopThatIsOutbidAfterItsPromisesIsNotCommitted` now forces that order.
- A host began its watch as soon as it had accepted the custody, so one with a quicker disk could take over before the last host had. It now waits a little for those who have promised.
- A deputy heeded a `stop` only for the term in which it had set out, though it can be elected in a later one. A tester's `stop` then hung (`Commands.StopEndsADeputyThatSetOutInAnEarlierTerm`).

## What was held against the rules afterwards, and stays

| Case | Why it stays |
| --- | --- |
| Only clerks sync the ledger that calls something saved. | The other voters sync its version and instant. To lose all seven clerks is to lose every copy of a log too, so a ledger on each member would bring no record back. `Clerks.EveryQuorumThatCouldGoOnHasOne` and `AnyOtherVoterShowsThatAllWereRolledBack` show both halves. |
| `collect`, `attach`, `stop` and `hosts` call added hosts that `--cluster` lacks. | A file of drained hosts would otherwise give old results with status 0. |
| Damage beyond parity to a last copy | The tests zero 200,000 bytes, or the whole, of the only copies of random data. Parity that mends any damage is another copy, and that can be damaged too. |
| A measured run from before 0.4.0, with no vote and no summary | Its logs hold no ledger. An abandoned epoch whose successor's logs are gone looks just like a last one, so a guess could show a history that never counted. |
| Several rolled-back disks under `cpu: measured` | They can take both copies of the checkpoint, and the run cannot be repeated. |

One trial of `shrink` once got "Connection reset by peer" from its new agent. A program that is replaced under its command gives nearly that, but also prints "cannot start", which that trial did not. It is still unexplained.
A second reading ruled out OpenSSL's stale errors, which each call clears, and an agent that is merely slow, since its socket listens before it starts. An agent that a signal ends before it has accepted would give just that, and say nothing.
