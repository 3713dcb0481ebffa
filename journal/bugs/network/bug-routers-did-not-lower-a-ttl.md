# Routers did not lower a packet's TTL

**How it showed.** A datagram with a TTL of 1 passed two routers, and `ping` always said `ttl=64`.

**Found by:** a reading of the manual for limits that excuse a wrong answer (model-run).

**Cause.** It was left out.

**Fix.** Each router lowers it, and drops a packet that comes with 1. The count travels beside the packet, and is written to its header on arrival,
so a hop still reads one cache line of it. The fate is `no_route`, with the port that it would have left by: a new number would have stopped
a reader that follows 0.4.0's manual. `trace --format hops` ends the journey at that port, so it needs to know nothing of the release that made the run.

**Left, on purpose.** A packet that is sent with a TTL of 64 or more stays at 1, where Linux's routers would drop it. Scenarios that work today have longer
paths: the `irregular` benchmark is a grid of 283 by 283 routers. They would lose their packets, and no TTL would be enough. Routers have no
addresses, so they send no ICMP error.

**A try at the first.** We let every TTL run out. `test_the_usual_ttl_runs_out` then passed: a ping crossed 63 routers and not 64. But `test_the_usual_ttl_lasts_for_any_path` failed, as would any
scenario that trusts 0.5.0's manual that "paths may be of any length". The two ask opposite fates for the same packet, so no fix can serve both. Only a new key could let a scenario choose.

**Why the second cannot be mended in these records.** Nothing was built. Every packet that a guest gets must be recorded, and a record's source is a number in the list of guests; a reader refuses any other.
`verify` counts each record against what that guest sent. An error that is put down to any guest would therefore be false, or fail that check. It needs a new format, with routers as sources.

**Tests.** `test_ttl.py`, with both kinds of guest, and `test_a_datagram_with_a_ttl_of_one_does_not_pass_two_routers`. None was run on Linux's routers.

**Cost.** Every run with packets has a new digest.

**Tries at breaking,** by a tester of the fix (model-run): TTLs of 1 to 4, with fragments, duplicates and random events, changed no digest across a crash, and their hops matched.
What is left has expected failures in `test_remaining_differences.py`.
