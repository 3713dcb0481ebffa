# Commands missed hosts of an ended run

**Found by:** a tester of the operator's tools, and one of saved history.

**How it showed.** `files` and `collect` never called a host that a later `resume` had brought, and called sound files lost. `discard` passed over drained hosts, with status 0.

**Cause.** They followed the ledger only to hosts that `hosts add` had brought and that were not drained.

**Fix.** They follow it to every member, and `discard` to drained hosts too. If a host is away, `discard` first notes the hosts in `hosts.json`, since its next try finds no ledger.

The first try made `collect --cluster FILE` follow the ledger too. But a shorter file is how users, and three of our tests, collect without some host, and those tests would have passed
while proving nothing. So a named file is still taken at its word there.

**Test.** `test_commands_follow_the_ledger_to_the_hosts_that_a_later_resume_has_brought`, and `test_a_drained_host_is_named_while_it_is_away_and_cleared_once_it_is_back`.

**Cost.** A member that the cluster file lacks and that is silent costs its 5 s. `discard` exits with 1 while a drained host is away, until [the user gives it up](bug-discard-waited-for-a-host-that-was-gone-for-good.md).
