# Sequences that shared a descriptor got no read-ahead

**How it showed.** Two halves of a file, read side by side, took 20 times Linux's time.

**Cause.** An open file followed one sequence.

**Fix.** It follows the latest 64.

**Test.** `ReadAhead.StaysAheadOfSequencesThatTakeTurns`, and `test_disk_waits.py`:
`test_sequences_that_share_a_descriptor_are_read_at_the_disks_speed`.

**Cost.** A random read looks through them all.
