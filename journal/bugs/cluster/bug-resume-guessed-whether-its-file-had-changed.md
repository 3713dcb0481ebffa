# `resume --cluster` used hosts that its file left out

**Showed as:** an omitted host stayed if the file also listed a new one that was down. An unchanged file kept its added hosts, so there was no way to leave them out, unless a host had moved away and back, when it dropped them all.

**Found by:** a tester of 0.11.0's fixes (model-run).

**Cause:** `resume` guessed from the ledger's addresses whether the file was the run's last one, and kept the added hosts if so. [Two](bug-an-omitted-host-was-still-called.md) [fixes](bug-a-moved-host-kept-its-old-rack.md) had each refined that guess.

**Fix:** the guess is gone. A named file lists all the hosts that are called, and the command names each added one that it leaves out. A `resume` without `--cluster` still knows of them, also after one with it was refused.

**Test:** `Additions.ThatANamedClusterFileLacksAreLeftOutByName`. `test_resume_knows_of_added_and_drained_hosts` now expects the refusal, and then the same hosts and result from a plain `resume`.

**Failed tries and cost:** a script that adds hosts and then gives `resume` the first file must list them there, or drop the flag. We did not build a hash of the file in the ledger: it would end the guessing, but a comment in the file would then decide which hosts stay.
