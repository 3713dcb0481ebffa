# An agent's threads and connections

**The problem.** A recovery of 128 agents took 16,000 threads. Each connection had a thread, each request for a file had a second one
to reassure its caller, and each of a copier's threads kept its connection to every host that it had ever read from.

**What was built.**
- One thread takes all connections through their handshakes and greetings, without waiting for any. It replaces the shared list of strangers.
- One thread polls all the connections that read files, and reassures their callers. Up to six threads for each run read the disk, and
  never wait for a socket. An answer gives up its thread when its socket is full, or after 8 MiB. Checking a log's checksum takes turns too.
- One thread for each run hands over the links between workers, since that needs the run's lock.
- A fetch keeps one connection for each of its four threads, and closes them when its request is done. Only growing logs keep theirs.

**Counts,** of the busiest agent, when one host dies and all workers are restored (`AgentCounts` in tests/schedules, four guests a host):

| hosts | threads | connections, beside the links between workers |
| --- | --- | --- |
| 8 | 25 | 13 |
| 24 | 35 | 13 |
| 48 | 36 | 13 |

The threads rise until the 16 that dial other hosts are all in use. With real agents on a line of routers (`benchmarks/agent_threads.py`, one run each), which
also has the gain of restoring from local pieces:

| hosts | 0.6.0: threads; sockets | now |
| --- | --- | --- |
| 10 | 26; 28 | 23; 17 |
| 20 | 36; 50 | 22; 18 |
| 40 | 56; 89 | 20; 17 |

**Not built.**
- A pool of threads that block on their sockets is less code, but six callers that have hung would stop all others.
- Turning callers away above a limit would bound a host's connections even when all others want one of its files at the same moment. Each refusal
  costs a handshake and a wait, and such a caller now costs only a descriptor and at most a MiB.

**A wrong guess.** The count first showed 65 connections at 64 hosts, which we took for all hosts fetching one piece. They were a rehearsal's
second set of links, begun because a packet's delay had passed an eighth of the test's short timeout.

**What still grows.** A host has a link to each host that its workers exchange packets with. In a flat network that is every host.
