# Four unusual instructions differed in process guests

**Found by:** a run of the VMs' tests on process guests, and a run of LTP.

| Showed as | Cause | Fix |
| --- | --- | --- |
| A jump, call or return to an impossible address, such as text, faulted at that address. A CPU blames the branch. | The translation only found out when it looked the target up. | Each such branch notes where it is, and is undone. |
| `ret` on a read-only stack got `SIGSEGV`. | Its translation stores there. | That fault finishes the return. Its block is charged as one instruction. |
| A far branch got `SIGSEGV`. | None was served. | Those within the 64-bit segment are. |
| No signal came during a long string with 32-bit addresses. | It was not run in pieces. | It is. |

**Test.** `machine/unusual_branches.c`, which also runs on Linux, and three tests of `vms/test_vm_computing.py` that now take both kinds of guest.

**Failed tries and cost.** None failed. An indirect branch has one more store.

**What was no bug.** A signal's frame fits a stack of 2,048 bytes, since it has no AVX-512, and one that does not fit gets `SIGSEGV`. The limit on queued signals holds, but is higher than a small VM's.
A fixed mapping at 4 GiB cannot be had, since the worker is there, and now gives a warning.
