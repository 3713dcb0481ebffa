# A busy worker was taken for a cut link

**How it showed.** With no fault at all, one host's guests computed for longer than the host timeout while another's sent them 40 MB. The run lost the link with
`Connection timed out` and left a sound host out. Of two hosts, nothing was then saved. The digest was right.

**Found by:** a tester of the cluster under faults.

**Cause.** A worker empties its rings only at its horizon, and the relay read no socket while it waited for room in one. The sender's TCP window closed, and Linux
applies `TCP_USER_TIMEOUT` to a closed window even if its probes are answered.

**Fix.** The relay goes on reading and flushing all its links while it waits, and keeps what comes in order.

**Test.** `test_a_worker_that_computes_while_packets_pour_in_is_not_taken_for_a_cut`.

**Cost and rest.** Each message is copied once more; that was not measured. The backlog is in the receiver's memory instead of the sender's. By reading, a host that
takes over a timeout to start its relay, while a peer that has started floods it, could still be misjudged.
