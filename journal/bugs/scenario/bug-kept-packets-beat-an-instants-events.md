# A resumed guest answered its kept packets before the instant's other events

**How it showed.** A process guest's pause ended at the instant of a `set` of its bandwidth. Its answers left at the old bandwidth, and
`trace --format hops` disagreed with the trace for 2,030 rows of one run. Between two pauses that met, it answered a ping a second early. 0.4.0 did the same.

**Found by:** a tester of the fix for [throttled links](bug-events-outlasted-their-ends.md), with random events on a grid of 50 ms (model-run).

**Cause.** The engine, the replay and a VM take all the events of an instant together. A process guest's `resume` handed over the NIC's packets at once.

**Fix.** The NIC follows the guest's state once the instant's events are done.

**Test.** `test_kept_packets_wait_for_all_the_events_of_a_resumes_instant`, beside a VM. No try failed, and it costs nothing.

**Tries at breaking,** by a tester of the fix (model-run): 17 new random scenarios of pauses, kills, speeds and bandwidths were verified, replayed as hops, and run again across
a crash. None differed. A kill at a resume's instant was only read in the code: it empties the NIC before anything is answered.
