# `hops` replayed a guest's packets in the wrong order

**How it showed.** A guest that answered several connections at one instant gave rows with `matches_trace` 0.

**Cause.** The order was guessed from IP ids, which each connection counts for itself.

**Fix.** The trace has each packet's turn among those that its guest sent at that instant.

**Test.** `test_hops_follow_the_order_in_which_a_guest_answered_its_connections`.

**Cost.** Eight bytes for each packet on its way, and a byte before compression for each that is not first. Older records
still go by ids.

**Tries at breaking it.** Every row matched in some 200 drawn scenarios, over half of them with a server that wrote to three
connections. Older records still gave wrong rows: see bug-hops-of-earlier-releases.md.
