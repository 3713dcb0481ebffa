# A documented key of the summary was renamed

**Found by** a tester of ended runs and studies.

**How it showed.** `state_asked_in` was missing from `summary.json`, so a script that read it would have failed.

**The cause.** `discard` came to need the same number for longer, and the key was renamed to `begun_in`. No release had that change.

**The fix.** `state_asked_in` is written as before, and `begun_in` is a further key.

**The test.** `test_a_resumed_save_makes_its_folder`.

**The cost.** None.
