# A relay's message of over 1 GiB killed its agent

**How it showed.** One guest computed for long while another host flooded it. Meanwhile ten guests on its host sent 1.8 GB to that other host within one latency of 120 ms. The agent ended with
`a message is too long for a channel`, and the run on two hosts failed.

**Found by:** a tester's reading of the cluster's code, confirmed by a tester of the fixes (model-run).

**Cause.** While a relay waits for a worker to take a packet, it gathers the other workers' packets, so that none of them waits for it in turn. They all go in the next message, and a channel takes at most 1 GiB.

**Fix.** A message went in parts of 16 MiB. Packets now [go ahead in short loads](../../decisions/cluster/relaying-bulk-traffic.md).

**Test.** `Relays.SendABacklogAndAFeedInShortMessages` covers the lengths only. The scenario above takes half a minute and gigabytes of memory, so it is no test. Run by hand, it now completes.

**Wrong guess.** One sender was not enough, since its sends take virtual time.

**Cost.** A look-up each time that a link is read. It was not measured. [The backlog itself](../kernel/bug-a-relay-held-any-backlog.md) was bounded later.
