# A stalled tunnel, or `localhost` in a cluster file, hung a run

**How it showed.** Hosts reached each other through forwarders, as with `ssh -L`, and one stopped forwarding. The run still said `running` after 130 host timeouts. With `localhost` for the first
host of a cluster file, it stayed at time 0 for as long.

**Found by:** a tester of the cluster under faults (model-run).

**Cause.** Cuts between hosts were left to Linux's probes, which a forwarder's kernel answers. And a call between hosts did not say whom it was for, so a host that reached itself took that for its link.

**Fix.** Each link has an empty message in every timeout, and counts as cut after five without any. A call names its host, and an agent that gets another's says so. At the start that is bad input.

**Tests.** `test_a_tunnel_that_stalls_is_taken_for_a_cut` and `test_an_address_that_leads_each_host_to_itself_is_refused`.

**Cost.** One message for each link and timeout, and a reading of the clock each time that the relay looks at its links. It was not measured.

**What is left.** If `localhost` is the last host, nobody calls it for a link. The run ends with the right digest, but that host may be left out for a false reason when its files are fetched.
