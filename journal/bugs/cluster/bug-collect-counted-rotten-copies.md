# `collect` counted copies that had rotted

**How it showed.** With one bit flipped in a host's log, setup or sent file, `collect` said `copies` 2 and gave no warning.

**Cause.** It went by the names and sizes in the hosts' listings, and only for logs.

**Fix.** It asks each host to read those files in full, from the disk, and counts the sound ones.

**Test.** `collect_counts_no_copy_that_has_rotted`, in tests/e2e/test_saved_copies.py.

**Cost.** Each host reads its logs and sent files once more at each `collect`. Nothing more crosses the network.

**Tries at breaking it.** A log's first or last byte was flipped; it was cut by a byte, emptied or removed; and two hosts each
had another log damaged. Each time `copies` was 1 and the output was whole. But the warning was only in `summary.json`.
`collect` prints the summary's warnings, as `run` does, and the test asks for that.

**Tries at breaking it.** After that second fix, a sound run gave no warning, and a removed copy gave one at each of two `collect`s. A closed
or full standard error did not fail the command. With both copies gone, it exited with 1 and named the log.
