# Sequences that shared a descriptor got no read-ahead

**How it showed.** Two halves of a file, read side by side, took 20 times Linux's time.

**Cause.** An open file followed one sequence.

**Fix.** It follows the latest 64.

**Test.** `ReadAhead.StaysAheadOfSequencesThatTakeTurns`, and `test_disk_waits.py`:
`test_sequences_that_share_a_descriptor_are_read_at_the_disks_speed`.

**Cost.** A random read looks through them all.

**Tries at breaking.** Beside a VM guest, 2 to 64 sequences, reads of odd sizes and random reads in between were within 20% of Linux.
But 65 sequences took 13 times Linux's time, and a file that was opened for each read 19 times. So now a read that misses just after a
run of cached pages also reads ahead, and they take 1.2 and 1.9 times Linux's
(`test_a_sequence_that_no_descriptor_remembers_is_read_ahead`). Random reads that go on until most of a file is cached became 12% quicker
than on Linux, where they had been 1% slower. Those of a file larger than the memory stayed within 1%.

Reads that should get none were then tried: at random, backwards, strided, in threes and unaligned. Each took within 1% of a VM's time.
