# A stalled tunnel, or `localhost` in a cluster file, hung a run

**How it showed.** Hosts reached each other through forwarders, as with `ssh -L`, and one stopped forwarding. The run still said `running` after 130 host timeouts. With `localhost` for the first
host of a cluster file, it stayed at time 0 for as long.

**Found by:** a tester of the cluster under faults (model-run).

**Cause.** Cuts between hosts were left to Linux's probes, which a forwarder's kernel answers. And a call between hosts did not say whom it was for, so a host that reached itself took that for its link.

**Fix.** Each link has an empty message in every timeout, and counts as cut after five without any. An agent that another calls, for a link or for files, first answers with its number in the run, and the caller
reports a wrong one. At the start that is bad input, and later a cut.

**Tests.** `test_a_tunnel_that_stalls_is_taken_for_a_cut`, `test_an_address_that_leads_each_host_to_itself_is_refused` and `test_on_resume_such_an_address_counts_as_a_cut`.

**Cost.** One message for each link and timeout, and a reading of the clock each time that the relay looks at its links. One more round trip for each call between hosts. None was measured.

**A first fix that fell short.** Only calls for a link named their host, and the agent that was wrongly reached reported itself. But nobody calls the last host for a link, so with `localhost` there, a host
asked itself for that one's log and reported the copy as gone. And on `resume`, it was the sound hosts that were left out.

**Tries at breaking** (by a tester of the fix, model-run). No host was taken for cut off by twelve pauses of half a timeout, a pause of all hosts and the coordinator for seven, a guest that computed for
over ten while it was flooded, or a tunnel of 30 kB/s that buffers without limit. Three agents on one machine, under three names for loopback, served two runs with their hosts in different orders.
A line that drops packets for a whole timeout, or a tunnel whose window stays shut for one, is still a cut to Linux, as it was in 0.4.0.

**A second gap,** found by reading and then shown on real agents. Silence was counted only from a link's first beat, since the other host may be slow to start. A tunnel that stalled between the call and that
beat went unnoticed, and the run hung. Now, once every runner has told of its workers, the coordinator sends `ExpectBeats`, and from then on each link's silence counts. That costs one order for each runner and epoch.
A longer time limit for the first beat was not taken: it would leave out a sound host that is slower still. Test: `test_so_is_one_that_stalls_before_its_links_first_beat`.

**Tries at breaking** that second fix, by a tester of it, model-run. No sound link was given up: three real agents with a timeout of 500 ms stood still for eight timeouts before and after a worker was killed, and
corvid-wan, at a twentieth of its rate on four hosts and three busy cores, went through a killed host and a `resume` with the undisturbed run's digest.
