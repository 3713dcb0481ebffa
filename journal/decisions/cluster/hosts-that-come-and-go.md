# Hosts that come and go

**The problem.** Members changed only between epochs, so a host that returned waited for a checkpoint and cost a restore. Where no checkpoint fitted, the run went back
to an older one for it, and [two](../../bugs/cluster/bug-a-host-was-not-taken-back-without-a-checkpoint.md) [fixes](../../bugs/cluster/bug-a-failing-host-kept-the-run-at-its-start.md) had added a doubling wait to that.
A host could be taken out only by killing it, and put in only by `resume`.

**The design.** A member without guests is only a keeper of copies and a voter, so it can change while the workers run. Adding and draining are the same two steps: put the copies
where the new members call for, and then commit a ledger that names both sets of voters. Copies come first, because a host that returns to a lone one may have the only other copy of what
was saved, and because a host that leaves must stay a source. Guests move separately, at a checkpoint. The going back and its wait are deleted.

| question | chosen | not chosen |
| --- | --- | --- |
| How does a new member stop the clock, if the workers began without permits? | A permit may replace a longer one. | Permits always: two round trips for each 100 ms in every run. |
| How is nothing repeated in a move? | The same short permit keeps the workers at the checkpoint. | A second hold, which lets them run up to 100 ms further. |
| How does a command reach the coordinator? | Any agent passes it on, and it is asked again until done. | A file in the results folder, which a detached run does not watch. |
| Where is the list of hosts kept? | In a file on each host. | In the ledger: no promise rests on it, and commits must not grow. |
| What does SIGTERM do to an agent that is needed? | It stays, and says so. | Interrupting the run, which would stop runs that a crash does not. |
| How is a split found? | Every host calls both ends of the first cut. | Every host calls every other: a million calls at a thousand hosts. |

A rack of three used to cost [six or seven epochs](../../bugs/cluster/bug-a-rack-that-is-cut-off-stops-a-run-for-minutes.md); `Racks.OneThatIsCutOffIsFoundInOneEpoch` bounds that count. Cuts that a call does not show,
such as a stalled tunnel, are still found a pair at a time.

**Wrong guesses.**

- A newcomer's growing logs were left with their partners, so copies stayed on one machine after another had returned. A seeded schedule showed it.
- We then gave those logs other partners. The old one still counted its copy, found it too short, and reported damage. So a log only gains partners, until one stops voting.
- A worker asks for each permit only once. If a permit shrinks, its agent must repeat the request, or the run waits for ever.

**On a real store.** corvid-ceph with 16 OSDs ran on eight agents in four racks, on one busy machine, with disks of 1,500 MiB that were 35% to 62% full at the first fault. A host went silent and was
restarted, a rack was cut off, and a host was killed and wiped. The three recoveries took 5.1, 9.4 and 0.9 s with a timeout of 5 s, the fullest disk reached 88%, and the digest was the undisturbed one.
That was one run. With 64 OSDs the machine was too crowded to reach the first fault.

**Not built.** All members vote alike, so a rack with half of the hosts takes the majority with it. Weighing votes by rack would mend that for three or more uneven racks,
but would lose the promise about any two hosts. The run warns instead.
