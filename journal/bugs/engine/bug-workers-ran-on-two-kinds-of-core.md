# Workers could run on two kinds of core

**How it showed.** Found by reading. An agent [probed its CPU](../cluster/bug-hosts-whose-cpus-differ.md) on the machine's first core, and ran workers on
any. Where cores differ in undefined flags or approximate arithmetic, a digest could depend on which one a guest got.

**Fix.** An agent probes each of its cores as it starts, and keeps to those that behave like its first. A study does so before it shares
out the cores. The agent reports what its own cores do, so one that was given only the other kind is refused like any host that differs.

**Test.** `tests/e2e/test_two_kinds_of_core.py`, in which a preloaded `cos` differs on one core. No real CPU of two kinds was tried.

**Cost.** Cores that differ from the first go unused. The probe takes samples, so it can miss a rare difference.

**Tries at breaking:** only a reading, and 20 runs of its tests on a busy machine. Neither found a fault.
