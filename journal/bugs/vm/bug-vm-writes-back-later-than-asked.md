# A VM accepted `disk.writeback: 30s` and lost older writes

**How it showed.** A VM with that setting wrote a file as it started, and did not sync it. A `kill` at 31 to 37 s lost the write, and one at 40 s did not.
A process guest kept it at 33 s. The manual says that writes older than the setting survive.

**Found by:** a tester of [the fix that refuses shorter values](bug-vm-ignored-disk-writeback.md), model-run.

**Cause.** A VM ignored the values that it accepted. Its Linux only begins to write back after 30 s, and looks every 5 s, on timers that may be late.
The file's new size then waits for ext4's next commit.

**Fix.** The worker tells the kernel the setting, and wakes it when an event changes that. The kernel notes when a program first dirties a page after a
sync of everything, and begins the next such sync exactly that long after.

**Tests.** `test_a_write_that_is_older_than_a_writeback_of_30_s_survives_a_kill`, and `test_vm_write_back.py` for mappings, later writes and events.

**Failed tries.** None. Setting Linux's sysctls was not tried: to be sure of 30 s they would have to save most writes far sooner, and a scenario may set them too.

**Cost.** None without the setting. An `fsync` does not put the sync off, so later writes may be saved early, as Linux's own write-back may save them.

**Tries at breaking:** by a tester of the fix, model-run. [A run with pauses, kills and changes of `disk.writeback`](bug-vm-kernel-worked-for-free.md) kept its digest across a `resume`.
