# Loosened checks, judged against their first forms

Up to 0.10.0, some checks were loosened after they had failed. A model that had changed none of them put each first form back where it could, and ran it.

| Check | What had changed | Verdict |
| --- | --- | --- |
| The cache of mapped files (69057df2) | Limits of 9 and 17 MiB became 65 MiB. | **Restored, and [the system mended](../bugs/kernel/bug-a-small-guest-took-64-mib-of-cache.md).** |
| netem's damaged packets | With batches, one refusal was enough in place of 21, and the count could be 3 off. | **Restored, and [the system mended](../bugs/network/bug-routers-healed-damaged-headers.md):** the tolerance hid a bug. The count must equal what RFC 1071 gives for the capture. With 3 MB in batches, 21 was luck, so the test sends 20 MB: 8 seeds gave 143 to 226. |
| `profile`'s weights (05460ede) | 8% of a function's time became 4% of the whole. | **Restored.** The program's own figure had included one clock read, so other inputs gave the light function 0.88 to 0.96 of it. It now subtracts that, and 12 inputs give 0.94 to 1.07. Denser and more even samples were tried, and dropped: they gave 0.91 to 0.98. |
| `profile`'s hog (bc13c91e) | Its share had to pass 0.5, not 0.7. | **Replaced.** The first form was wrong: it gets 0.63, because the server spends another 0.29 in the run queue as it wakes between requests. Both together must pass 0.7, and stay under 0.1 for other causes. |
| `AgentCounts` (1441f683) | Restores on three quarters of the hosts were enough. | **Restored:** all but one, in all three tests. The first form's `resume` passes as it was. The live fault in a flat network got 6 of 7 with hosts of 1 to 3 cores, so its hosts now have equal cores. |
| Agents' memory in a burst (d2e90c30) | The sender may hold one copy of each packet, beside 200 MB. | **Stands.** A replay needs that copy. The first bound is still demanded of a run that cannot be replayed, and a second copy would fail either. |
| Checkpoints' share of the time (4db08e5b) | A twentieth became a sixteenth. | **Stands.** The policy changed, for quicker recoveries, and the test still demands its exact intervals. No result depends on it. |
| The balancer's idle host (58085616) | The agents cannot see the machine's run queues. | **Stands,** by reading. The first form took the machine to be idle, and on a crowded one the balancer is right not to move. No assertion changed, and `balancer_test.cpp` has hosts that wake late. |
| The backlog's planned warm-up | It must serve in all 20 seeds only with halved bursts. | **Stands,** by reading. It had always served because toy guests did not report their overfull uplinks. The test still demands the right result from it in all 20, and says exactly when it serves. One that does not costs only time. |
| Three expected failures | They were not strict. | All are strict now. |
| `AnyPlan`, with replayed hosts | It hung in 28 of 350 runs. | Not loosened: the relay was mended (81a57d65), and the test has lost no line since. |
| TBB's limit in `seeds.cpp` (1072b8fb) | It is never destroyed. | Not loosened. It changes only what the test's program does after its verdict, and no seed, limit or assertion. |

The incast's measure is judged with the network's accuracy.
