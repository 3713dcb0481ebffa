# A warm-up that is run once

## Problem
In a failover study, 84% of the time went into running the same seconds before the fault again and again. The goal was for
100 fault schedules after a warm-up of 90% to go five times as fast as 100 runs, each with the digest that it has alone.

## What a checkpoint knows of the future
Our first guess was that saved state depends only on past events. Reading every use of the events showed otherwise.

| what looks ahead | what we do |
| --- | --- |
| The supervisor's next action, and the time of a guest's last kill. | They are worked out again at each restore. |
| Only a guest that will be killed keeps an undo log, watches stores to mappings and has a write-back timer. | Runs must agree on whether a kill is to come. |
| A guest that will be started again does not settle. | The same for a start. |
| Under `cpu: free`, any event to come decides whether a long computation is counted. | The same for any event of such a guest. |
| A packet for a paused guest is held or lost according to how the pause ends. | A pause's ending counts from its beginning. |
| Matching lines are kept under the number of the next pick, 100 ms ahead. | Runs must agree on that number, and part 100 ms sooner. |
| A link that ever changes has its own random state. Its least delay times drops, and orders the guests. | Runs must agree on those links and delays. |
| From the first change of its speed, a disk gives queued requests the speeds to come. | All the guest's events up to the last such change count from the first. |
| A pick or `access.reorder` makes packets wait at the downlink. | Runs must agree on which guests have one. |
| A packet's whole way, and its fate at a dead guest, may be settled when it is sent. | The warm-up ends the longest possible journey before the runs part. |

## Design
`ScenarioOutline` turns a scenario into a list of hashes in time order. The first covers all but the events, by leaving those
out, so a new field counts by default. Each event's hash includes what the state after it shows of later ones. Two runs have
a common past for as long as their lists agree. Sorted outlines put such runs side by side, and a small dynamic program cuts
the row into the groups that save the most virtual time.

A warm-up is an ordinary run of one member's scenario, whose workers cannot pass a given instant. Each member hard-links its
logs and checkpoint, and is founded on its ledger, as with `resume --as-new-run`. The member first compares outlines, build,
files and checksums itself, and begins at time 0 if anything is amiss. So a wrong plan costs only time.

Two other ways were weighed and not built:

- **One warm-up that prepares for every member's kills.** It would serve `kill: {any: db}` with one warm-up in place of one for
  each victim. But the journal keeps removed nodes alive and write-back sets a timer, and we could not show that no guest sees
  that. With three victims the price is small (below). With a hundred, next to nothing is shared.
- **Making all state blind to the future.** Every guest would pay for an undo log in every run.

## What failed
We first forbade a warm-up's workers to finish, so that it always reached its instant. A run that ended at 1.1 s with an event
at 50 s then hung, since progress is never reported past a run's end. Now such a warm-up finishes, and nobody uses it.

## Numbers
examples/etcd/failover.yaml with writers that run for 20 s and the kill at 18.2 to 18.7 s, `fault_seed=1..100`, `--cores 1`, on
8 cores. The warm-up was 18 s. The two took turns, on a 32-core machine with a load average of 40 to 105, so wall times are rough.

| round | separate, CPU s | shared, CPU s | ratio | separate, wall s | shared, wall s | ratio |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | 730 | 103 | 7.1 | 143 | 21 | 6.7 |
| 2 | 710 | 104 | 6.8 | 130 | 38 | 3.4 |
| 3 | 588 | 93 | 6.3 | 79 | 19 | 4.2 |

All 100 digests agreed in each round. With `kill: {any: member}` there were three warm-ups, and the study took 106 s of CPU and
18 s of wall time.

In CPU time the goal is met. In wall time it was met in one round of three. While the warm-up runs, the other lanes are idle: on
8 lanes, 13 waves of runs become at best 0.9 + 1.3, which is 5.9 times as fast, and on 32 lanes the bound is 3.1. So a warm-up
that all runs await may use the whole machine, unless `--cores` forbids it as it did here. Each run also pays to start, restore
and read the warm-up's records into its own results.

Besides the tests, 66 random scenarios mixed all kinds of events before and after the parting, with TCP flows over equal-cost
paths, lossy and slow links, three windows, and one or two hosts. All 239 runs that shared had the digest of a separate run,
and passed `verify`.

## One state for every schedule
All the above is how it was until 0.7.0. A search of 100 schedules on Valkey, each killing three of six nodes, made 28 warm-ups.
We planned an envelope that the scenario would declare. But `--from` takes events that were never written down, and `events` must give
the same digest without its `any`. So preparing for a fault must not show in the digest, and then little need be declared.

| what looked ahead | now |
| --- | --- |
| Undo logs | A run that saves its state keeps them for every guest. A branch drops them as it would after a guest's last kill. |
| Settling | A restored guest says again whether it has settled. |
| The events of a cue that has fallen; the processes of `exec` | They are worked out again at each restore. |
| A link's random state | A port that was plain when it was saved keeps the stream that it was made with. |
| How a pause ends | The state had already stopped depending on it. |
| Disks, uplinks, long bursts under `cpu: free` | Each guest says how far it has looked, and the checkpoint's manifest keeps that. |
| `duration` | Such a run's segments do not name one. |

A second wrong guess was that making packets wait at a downlink could be hidden too, by keeping lost packets in order among them. A packet that
waits is also recorded in the interval of its arrival, and the digest goes by intervals. So that stays in the envelope, and an event
with a `when` makes packets wait for every guest that its `any` could draw. Patterns, cues and links' least delays stay there too.

A study cannot know when a cue will fall. Stopping the warm-up on news of it fails with a short `delay`, since other workers may have passed the last boundary by then.
So the first runs begin at time 0, on lanes that would have been idle, and the warm-up is timed from the first that ends.

On a cluster, each run has other hosts. Keeping a holder of the state in every run would make it the second copy of all, and relaying through the
coordinator would use one machine's link. So two hosts of the new run fetch each file from its holders as they join, and the protocol
starts from what they have.

Besides the tests, random pairs of scenarios with common early events and different late ones ran from each other's state, with guests that rename,
remove and truncate files and print their free disk and memory. All had the digest and files of a run from time 0. So did ZooKeeper and etcd.

## Left to do
A new `when` or `last_printed` could be served too, by reading the saved output again and if waiting at a downlink did not show in the digest.
Runs that part in stages share only one warm-up, and not a tree of them.
