# Every host called one survivor at once

**How it showed.** In a live double fault, `AgentCounts` found 49 connections at 48 hosts, beside the links between workers. Its bound is 24.

**Causes.** There were two, and we had blamed neither. Our guess had been that surviving workers' links overlapped the next epoch's.

- A crash often shows first as a cut between the dead host and a survivor. The search for other cuts had every host call both ends at once.
- A host that replays a lost share beside its own has two sets of links, and the test allowed for one.

**Fix.** Eight hosts call at a time. A call across a cut takes half a timeout, so more are let in as time passes, and all after an eighth of a timeout. A split of more than ten hosts is found up to that much later.

**Tests.** The live double fault is back. On a ring every connection is counted: 17, 18 and 18 at 8, 24 and 48 hosts. In a flat network each share's links are left out, and without the fix that test had 25 at 24 hosts.

**Not built: links that open with their first packet.** They would help only a flat network whose guests have few partners. A stand-in must still be fed by every peer and tell each its clock, so its
connections would grow in a recovery all the same. Ending that takes light traffic that is forwarded along the clocks' tree, and kept by each host on its way for a replay.
