# `collect` counted copies that had rotted

**How it showed.** With one bit flipped in a host's log, setup or sent file, `collect` said `copies` 2 and gave no warning.

**Cause.** It went by the names and sizes in the hosts' listings, and only for logs.

**Fix.** It asks each host to read those files in full, from the disk, and counts the sound ones.

**Test.** `collect_counts_no_copy_that_has_rotted`, in tests/e2e/test_saved_copies.py.

**Cost.** Each host reads its logs and sent files once more at each `collect`. Nothing more crosses the network.
