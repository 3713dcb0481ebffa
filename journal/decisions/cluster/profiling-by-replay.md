# Usage, and profiles by replay

## The problem

Of four planted causes of slow requests (a disk, a CPU hog, a lock and a full link), the report showed only the link. The
records had packets and output, and nothing of what a guest did between them.

## Usage

Only the chosen design of each row was built.

| question | options | choice |
| --- | --- | --- |
| Who takes the sample | A timer in the guest; the worker, as it closes an interval | The worker. A timer ends bursts, and so would change digests. |
| Time that is not booked yet | Book it at the boundary; work it out | Work it out. The answer is then a pure function of the guest's state, so a restore just asks again and a checkpoint holds nothing more. |
| Intervals that a worker leaps | Put their usage in the next row; stop in each | Stop, while any guest spins or waits for its disk. Which intervals are leapt depends on the plan, and rows may not. |
| A VM's figures | Only what its board sees; its kernel's own | The kernel's. All time passes in one function, which notes who runs and waits. The digest of `examples/vm` did not change. |
| Memory under `cpu: free` | Count pages at each boundary; leave it empty | Empty. A count changes what the program is later told of its size. |

The first version gave a lone spinner one row of 950 ms: with no event left, the worker went straight to its end.

With 1,200 guests that each get two packets in an interval, which is the worst case, usage takes 1.8% of the run's CPU time by `perf`,
and adds 4.4% to the tapes. It adds 0.7% to those of corvid-wan.

## Stacks

| question | options | choice |
| --- | --- | --- |
| When to sample | In every run; in a replay | A replay. It costs the run nothing, and the span can be chosen afterwards. One guest cannot be replayed alone, since payloads are not recorded. |
| Who unwinds | The worker; the command | The command. libdw would bring five libraries into every worker and its forks. The kernel writes only those 128-byte pieces of a stack that have changed. |
| How | libdwfl's unwinder; libdw's tables under a loop of our own | Our loop. Debian's etcd is stripped and has only Go's own table, which libdwfl cannot be given. |
| Ending the replay | A shorter `duration`; a failure at the span's end | The failure. A paused guest's NIC looks at `duration`, and a JVM has to be let run until it writes its map. |

A burst is executed at once, and its time passes afterwards. So the registers at any instant are those of the burst's end, and a
server's profile would be all system calls. The burst is therefore run in parts, with a sample between them. The parts must end where
the whole would have: clock reads carry their fraction over, and a stop at a call counts only if the whole budget is overdrawn as far.
Threads stop only after a return, which would hide every function with no loop, so the call before the return address is decoded.
Bursts that pricing observes are not cut. In `known_shares.c` that moves 3% of the time to the next system call.

The gaps between samples are exponential and a sample weighs the gap that follows it, so the mean gap can grow with no bias, and no rate need be chosen.
For the busiest guest of eight examples, among them PostgreSQL, nginx and ZooKeeper, every replay matched, the weights added up to `cpu_ns` to the
nanosecond, and the command took 0.8 to 2 times as long as the run.
