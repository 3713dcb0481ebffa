# Running the real agent in seeded schedules

**The problem.** The seeded schedules ran the protocol against a model of the agent. The agent, the store and the commands, which have most of the
cluster's bugs, met faults only as real processes: seconds for each try, no true power loss, and no way to repeat a failure.

**Options.** Only the last was built.
- Interfaces for the disk, clock and network, handed to every class. That changes nearly every file, and leaves out `std::filesystem` and all races between threads.
- Real threads that pass a baton, over real files. A crash cannot stop a real thread where it stands, and inodes and the order of entries do not repeat.
- The test program defines the C library's functions itself, which also catches the C++ library's calls. Threads are stacks that a seeded scheduler switches
  between, so a crash is never switching to them again. The product has no seam at all.

Each seed runs in a forked process, so nothing need be tidied. A fork also copies the whole world. So at one announcement in 25, a copy loses all power and one
host, and `collect` must find what was called saved.

**What had to be learnt.**
- The C++ library leaves out a wake-up in `std::stop_callback` while it believes that the process has one thread. The first agent hung on that.
- An agent that has died must not leave its static variables to the next. A linker script puts them side by side, and each process has a copy.
- The audit first objected to promises and logs in a run's folder whose own name was not yet synced. That is harmless: a host that loses the folder comes back
  as another voter, and no ledger is accepted before the sync.

**Bugs that were put in,** one at a time, and the first seed of a test that found each:

| bug | seed |
| --- | --- |
| No sync of a log; of a copy; of a copy's folders; of the folder after a vote; of the run's folder's name | 0 each |
| A ledger is acknowledged before it is saved | 0 |
| Any half of the hosts is a quorum | 0 |
| [Late orders from old connections](../../bugs/cluster/bug-late-orders-from-old-connections.md) | 1 |
| [`collect` shows an uncommitted ledger](../../bugs/cluster/bug-collect-shows-an-uncommitted-ledger.md) | 0 |
| [The results are not synced](../../bugs/files/bug-results-not-synced.md) | 0 |
| [No mending from parity; a mended last copy replaces the old before it is synced](../../bugs/records/bug-records-are-saved-onto-a-rotten-log.md) | 0; 8 |
| [A failed read is taken for an empty file](../../bugs/cluster/bug-failed-read-deleted-votes.md) | 0, but 160 storms had missed it, so it got a test of its own |
| Bytes that a failed sync left unwritten stay in the cache | 0, once a test aimed the failure at a whole copy; 250 storms had missed it |

The tests for the older bugs were written with them in mind. Unprompted, the schedules found
[a checkpoint's number used twice](../../bugs/cluster/bug-a-rehearsed-replay-reused-a-checkpoints-number.md) and
[slow disks left out in turn](../../bugs/files/bug-equally-slow-disks-were-left-out-in-turn.md).

**Why the model stays.** A real schedule takes about 0.1 s of CPU time, so a test runs 15 to 150 seeds where one of the model's runs 1,500. The model also loses,
doubles and reorders single messages, which TCP never does but the protocol claims to bear, and its tests look inside the leader.
By `gcov`, the real schedules later reached 2,167 of the protocol's 2,322 lines, and the model's 2,037. Only the model reached 64 of them. Those are mostly the rules for giving up: on workers that keep dying, hosts that
never vote, lost pieces and two histories.

**Not covered.** Real workers and the relay, TLS, local agents in shared memory, symbolic links, and a disk that is slow but shows Linux's signs of work.
