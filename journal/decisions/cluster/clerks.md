# Seven clerks sync most ledgers

## The problem
Each ledger named every log of every epoch, and every member synced it three times. So commits were spaced by 5 ms for each member and
log. In 0.6.0 they came 7 s apart beside 999 agents without guests. Those agents also answered the roll call only between their
syncs, so the run was eight times slower than beside 39.

## The options
| design | why not |
| --- | --- |
| Five or seven voters, as in Raft | A run of 40 hosts survives the loss of 19 if its files do. It would then have failed on the loss of three or four. |
| Every member syncs a small change | The bytes stop growing, but each commit still waits for three rounds of a thousand disks. |
| Records compared by digest, and fetched later | What is saved is shown at once, so the folder needs the records anyway. With 96 hosts that had guests, the coordinator was 6% of the CPU time. |
| A tree that gathers watermarks | The same 6%, and a cut between two agents would stop commits. Each message's work was made constant instead. |

None of these was built. All members still vote in elections. What a few hosts alone know must then be out of every election's reach only
when the run is lost anyway. So the clerks include all keepers of one log that everyone's ledger names, and elections need no new quorum.

The other voters still answer each commit, without a sync. That keeps two things as they were: a rival's promise stops the old coordinator, and a
log that is removed is noticed at the next commit.

## What we got wrong
- **Checkpoints went to every voter at first.** They are rare, we thought. With one every two seconds they were a quarter of what a thousand
  agents did. The same argument covers them, by a piece in place of a log. An epoch's first still goes to all: with only time 0 in their
  ledgers, the others would lack no piece.
- **The results folder is a copy of the log too.** A `resume` that reached no clerk took it from there, and went on from an old ledger. The
  schedules found that. Our first mend refused the folder while seven voters were missing, which failed runs that used to go on.
- **A sound voter no longer showed that all the clerks had been rolled back.** One mend serves both. In a commit's last round, each other voter syncs
  the commit's version, in place, with one `fdatasync`. No election goes on from an older ledger. `resume` looks for the missing one in the clerks' logs and
  lost votes, and in the folder, which now keeps each proposal. The table below is from before this. A later run with it gave 0.60 and 1.05 s
  until saved beside 39 and 999 agents, at slowdowns of 0.91 and 2.9; and 0.53 and 0.76 s with guests on 8 and 64 hosts.
- **A repair could give that log to a host before the new epoch's ledger.** It now waits for the first commit.
- **The agent put the ledger into its log as it had been sent,** with a hash in place of its past. Without any vote, `collect` then crashed.

## Figures
From `benchmarks/commits.py`, single runs on eight cores of a busy machine.

| | 0.6.0 | now |
| --- | --- | --- |
| Seconds between commits, beside 39 and 999 agents without guests | 0.33, 7.1 | 0.35, 0.65 |
| Seconds until saved, the same | 0.63, 7.2 | 0.62, 1.4 |
| Slowdown, the same | 1.0, 8.2 | 0.62, 2.8 |
| Seconds until saved, with guests on 8 and 64 hosts | 0.30, 1.16 | 0.44, 0.85 |
| Seconds between commits on four hosts, after 0, 30 and 100 recoveries | 0.23, 0.51, not run | 0.33, 0.36, 0.36 |

The slowdown beside 999 was 1.2 to 2.8 in five runs of successive builds, and followed the machine's other load more than our changes. So we
cannot say what each change gains by itself.

## What remains
**The roll call.** No worker may run 100 ms past a silent host, so each host must answer once in every 100 ms. One answer costs about 70 µs on
the agent and 55 µs on the coordinator, mostly in waking a cold thread. A thousand on one machine take 125 ms of CPU time for each call. No design
that keeps the promise has fewer than one call an interval; we make up to two, to hide their latency. A few threads that poll many
connections would save part of the coordinator's share.

**Slow runs save later.** An instant is saved only once the fates of its packets are, which takes one or two more intervals. With guests on 96 hosts
of those eight cores an interval took 0.4 s, and saving 1.4 s. The machine could not carry 256.

**A clerk's `vote` is written whole.** Its past could have a file of its own, but that would be one more whose loss costs the vote.
