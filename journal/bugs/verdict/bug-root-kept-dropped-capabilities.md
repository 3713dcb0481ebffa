# Root kept the capabilities that it dropped

**Showed as:** after `capset` or `PR_CAPBSET_DROP`, root could still do everything, and `capget` still showed it all. A user who kept a capability through `setuid` could use it only to set ids.

**Found by:** [LTP beside a VM](../../decisions/vm/suites-beside-a-vm.md).

**Cause:** every check asked whether the uid was 0.

**Fix:** credentials hold Linux's five sets and its secure bits, and follow its rules for changes of ids and for `exec`. Each check names its capability, and the old question is gone.
`setuid` and `setreuid` also allowed a user one id too many, and the new test found that `access` walked its path as the effective user.

**Test:** `kernel/test_capabilities_beside_linux.py` draws 3,300 changes. After each it compares the sets, and what a dozen calls answer, with a VM.

**Failed tries and cost:** none. /proc/PID/status has two more lines, so a guest that reads it has another digest.
