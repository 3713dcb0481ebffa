# Records are committed on two hosts, and recovery is repetition

## The problem

A run on 40 hosts for ten hours will lose one. What it has reported as saved must survive that, and the answer must not
change. The coordinator may die too, and a user who cannot tell whether it has will start a second one.

A run is a pure function of its inputs, which makes this easier than a database: nothing needs to be replicated before it
is acted on, since anything lost can be computed again. Only two things must be agreed: which checkpoint to start from,
and how much has been shown.

## Restore everything, or only what was lost

Leaving the survivors frozen and replaying the lost workers from logged input would lose less time. It needs every
packet between hosts logged with its payload, on two hosts, at 100 MB/s or more, for the whole of every run; and a second
way of running a worker. We restore the whole run, and would have built the other only if the crash target were missed.

corvid-wan at a tenth of its rate, on four local hosts of four cores, on a machine busy with other work: an agent killed
just after a checkpoint cost 3.0 s, from the kill until the clock was back where it had been. The checkpoint was about
0.5 GB, for about 6 GB of workers' memory. A power loss among 40 real hosts cost 12.7 s, five of them to notice it.

The same mechanism then does three more jobs: taking a host back, moving guests off a straggler, and `resume`.

## How often to checkpoint

A fixed 30 s was wrong both ways. On four real hosts, one that went silent just before a checkpoint counted cost 41.5 and
54.0 s, over the target of 45 s, because three hosts repeat the work more slowly than four did it. An earlier trial had given
32.6 s only by missing the worst moment. And a guest's memory stops its worker for 1.7 s a GB, so at 20 GB most of a run
would have been checkpoints.

The interval now follows the time for which the last checkpoint stopped the clock: 35 times that, within 5 to 25 s, and never
under 10 times. The agents measure it. The coordinator's own view would include running up to the next 100 ms of virtual
time, which in a slow run takes seconds and wastes nothing.

That gave 16 s on those hosts, and the worst crash cost 28.8 to 30.1 s. We had expected checkpoints to cost 3%, and they
cost 7%: the clock stops for about 0.5 s, and syncing and copying the pieces then slow the run by as much again. We kept
the interval, since it meets both targets and 30 s did not.

Cheaper checkpoints would help both, but the compressor has nothing to give. It is most of their CPU time, and on Corvid's
guests:

| compressor | MB/s | ratio |
| --- | --- | --- |
| zstd, level -1 (in use) | 960 | 9.6 |
| zstd, level -3 | 1,040 | 7.3 |
| zstd, level -7 | 680 | 5.5 |
| LZ4 | 980 | 6.2 |

Saving only changed pages was not built. Redis writes to a key's header when it reads the key, so we expect most pages to change.

## What the hosts agree on

| choice | rejected | why |
| --- | --- | --- |
| One log for each host and epoch, named in the ledger by length and checksum | A file for each segment, with an index | 160 workers cutting a few segments a second make millions of files in ten hours, and the index would be rewritten on every host at each commit. |
| The ledger does not say who holds a file. Hosts list what they have when they promise, and check it when asked. | Holders in the ledger | A list of holders goes stale exactly when it matters. This way a returning disk needs no special case: it is one more place to look. |
| One way to move data: a host is told to obtain a file from these sources | Pushing live records, and pulling for repairs | Second copies, restores, repairs and checks of old disks are one function. It costs a round trip through the coordinator for each batch, off the workers' path. |
| A commit needs every member | A majority | See below. |
| The coordinator reads and compares records before it commits them | Comparing on the hosts | After a new plan, the old records of a guest are on other hosts. The coordinator gathers them all anyway. |

**Every member, not a majority.** Majorities assume that a disk never forgets. With three hosts, a commit on two and one
of those rolled back, a later quorum can miss the commit. Asking all costs little, since a silent member stops the run
anyway and is then left out. Changes of membership are joint, as in Raft, and a vote belongs to a disk's random id, so
a wiped host is a stranger.

**Ask before bidding.** A second coordinator first reads the hosts' votes, and asks for promises only if it sees a
quorum. Otherwise one that reached a single host would stop a healthy run and then be unable to go on itself.

**Cuts between agents are left to the kernel.** A stalled run sends nothing, so a cut looks like a wait. Heartbeats
between all pairs would be 40,000 streams at 200 hosts, through the relay's hot loop. TCP keepalive with
`TCP_USER_TIMEOUT` is four lines. Its limit: a proxy that acknowledges and then drops would go unnoticed. So each link
now also has [one beat in each timeout](../../bugs/cluster/bug-stalled-tunnel-hung-a-run.md).

## What we got wrong

- **Failing as soon as the copies were out of reach.** The first version waited one host timeout, and put each second copy
  on the next host. On 40 real hosts, a 15 s partition of two neighbours failed the run, ten seconds before both came
  back. It now waits twelve timeouts for hosts that went silent, and the second copy is half way round the list.
- **A disk that hangs.** Heartbeats come from their own thread so that a slow disk is not taken for a dead host, and so a
  hung one was never noticed. We added a limit on unanswered votes. The schedules then hung at seed 61: the run was
  waiting for a copy, nothing new could be committed, and so no vote was outstanding. There is now a commit every host
  timeout, news or not.
- **A host without guests did not stop the clock.** Nothing waits for it. The coordinator now holds the workers.
- **The wrong cause.** One of 220 fault runs killed a host and then cut its partner off from the other agents, though not
  from the coordinator. The partner still voted and listed its files, so 15 epochs began, each counted as a recovery, and
  the run failed with "hosts keep losing each other". It now says that both copies are gone or out of reach, and an epoch
  whose workers never start is no recovery. The other 219 runs passed.
- **A host's fault passed for a guest's.** With the scenario's files removed under a running agent, guests were told that
  they did not exist, and that was saved as the experiment's outcome. The agent now checks them before it logs a batch.
  That guards only its own log: the guests' packets had already reached healthy hosts, which logged what followed. Ending
  the worker when a listed file was missing still let through the loader's cache, which is not on the list, a half-emptied
  folder and changed bytes. A file added to a folder escaped the agent too, and was shown in a guest's output.
  Now everything is unpacked with one modification time, which the worker checks after each use.
  Stamps taken by the worker itself would miss whatever happened before it started, which is when the failing trials struck.
  Refusing the commit would be too late as well, since the coordinator compares records before it commits them.
- **The first summary was not synced,** to save a small run two syncs. A power loss then took the run's id with it.

## Testing it

The protocol has no I/O, so the real leader and the real votes run against modelled disks and workers: about 10,000
schedules in 10 s. An audit checks each commit against what really is on the disks. To see whether it would catch
anything, we broke the protocol in nine ways:

| planted bug | first seed that fails |
| --- | --- |
| Any half is a quorum | 0 |
| No second copy of logs | 0 |
| Packets' fates are ignored | 0 |
| A checkpoint counts before it is copied | 0 |
| A checkpoint counts before the records that lead to it | 0 |
| The oldest ledger wins an election | 1 |
| A wiped disk keeps its vote | 28 |
| A commit needs only a quorum | 32 |
| Membership changes are not joint | none |

The last needs a host that promises but is left out, and then a rival that reaches only that host. Random storms never
drew it, so it has a schedule of its own.

The fault test runs real agents in network namespaces, each with a small tmpfs. Proxies would have needed no namespaces,
but every caller uses the same address for a host, so they cannot cut one pair; and they cannot show what the kernel's
timers do.
