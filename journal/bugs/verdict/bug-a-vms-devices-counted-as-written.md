# A VM's devices counted as written

**Found by** a tester of the fixes to verdicts.

**How it showed.** A check's command was inconclusive if a VM left a link to `/dev`. It passed on 0.17.0, and in a process guest.

**Cause.** Every folder on a tmpfs counted as the guest's work, and devtmpfs has tmpfs's magic number.

**Fix.** `/dev` counts only if it holds a regular file.

**Test.** `test_a_link_among_programs_does_harm_only_if_the_guest_has_written_there`.

**Cost.** None.
