# A wrapper passed on its script's signal

**Found by** a tester of the last fixes for 0.17.0.

**How it showed.** A check was inconclusive if a client's script killed a helper that ran under `timeout`.

**Cause.** `timeout` raises the signal that its child died of, and a signal that a process sends to itself counted as a crash.

**Fix.** A signal from the family also marks its target's parent, unless that is the sender. If the parent then raises the same signal, that counts as the family's too. The exception keeps a client in doubt that ends its own worker and then gives up. The rule about a child's death now lives once, in `ChildDeath`, and the two kernels only give it the facts.

**Test.** `CHILDREN` in `verdict/test_hearing.py`.

**Cost.** The VM kernel's recipe changed.
