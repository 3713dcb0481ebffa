# `diff` called two runs the same, although one had lost packets

**How it showed.** A run ended inside a receiver's pause, and 101 of 150 packets were `guest_paused`. It had the digest of the run without the pause, and `diff` exited with 0.

**Found by:** a tester of the results (model-run).

**Cause.** A packet is hashed as delivered once it is due. Readers work out later that a pause or the run's end kept it from its guest, and `diff` compared only the hashes.

**Fix.** When those agree, `diff` compares what each guest got and lost. With a trace it also compares those packets one by one, and names the first.

**Test.** `test_diff_sees_what_a_paused_guest_never_got`.

**Cost.** One more reading of the blocks, and of the packets if a guest was paused or the counts differ.

**Still open.** The digests stay equal, and differ between a pause with no end and one that outlasts the run, where `diff` also exits with 1. `verify` must go on giving the digests that earlier
releases saved for such runs, so a change needs a new version of segments, which was not tried. `test_the_digest_sees_what_a_paused_guest_never_got` and the test after it are expected to fail.
