# `fault_seed` did not move failed syncs or look-ups

**Showed as:** with `disk.errors: 30%`, the same syncs failed under every `fault_seed`. So did look-ups under `dns`, and the packets that an event's `loss` took.

**Found by:** a tester of the manual (model-run).

**Cause:** they were drawn from streams of `seed`.

**Fix:** disks and name servers of both kinds of guest throw `FaultDice`, which count their throws and are handed `fault_seed` at each. So a state that is saved before the
first throw serves every seed, and the outline ties any later one to its own. A port mixes `fault_seed` into a draw whose chance an event has set. `simclock events` prints the seed for all these.

**Test:** `tests/e2e/events/test_fault_seed.py`.

**Failed tries and cost:** a stream keyed by `fault_seed` would have been part of every saved state, and so have ended shared warm-ups. A link's own steady loss stays with `seed`: it is the
network, and moving it would end them on every lossy network. Runs with `disk.errors`, `dns.errors` or `dns.loss` get new digests, and so do those that look up a name of several guests.
