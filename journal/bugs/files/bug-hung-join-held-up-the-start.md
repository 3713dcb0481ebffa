# A disk that hung on a sent file held up a run's start for a minute

**How it showed.** One host of three hung as it read or synced a file that was sent apart. The run began only after 60 s, whatever the timeout.

**Cause.** The agent went on reassuring the coordinator. It could not do otherwise, since only the coordinator knows whether the host is needed.

**Failed try.** Falling silent at a stall, as elsewhere. A disk that is only slow could then never join.

**Fix.** The agent says for how long its disk has stood still. The coordinator gives up after a timeout if those that have joined are a quorum and have
every file, and otherwise after 60 s. Later tries are in the background, and each has twice the patience of the last.

**Tests.** `test_a_host_that_hangs_on_a_sent_file_as_it_joins_is_left_out` and `test_a_slow_disk_is_awaited_at_a_join_if_its_host_is_needed`.

**Cost.** A host whose disk completes nothing for a timeout misses the start, and becomes a member at a later checkpoint.

**Tries at breaking:** a hung sync on either of two hosts, on one and two of three and on two of five, and a hung write on one of three. With a timeout of 1 s,
each run began within 3.4 s if it had a quorum, and waited if not. All took the hosts back and had the right digest. But [Ctrl-C was ignored](../cluster/bug-interrupts-ignored-while-hosts-join.md).
