# A VM accepts `disk.writeback: 30s` and loses older writes (open)

**How it showed.** A VM with that setting wrote a file as it started, and did not sync it. A `kill` at 31 to 37 s lost the write, and one at 40 s did not.
A process guest kept it at 33 s. The manual says that writes older than the setting survive.

**Found by:** a tester of [the fix that refuses shorter values](bug-vm-ignored-disk-writeback.md), model-run.

**Cause.** A VM still ignores the values that it accepts. Its Linux only begins to write back after 30 s, and looks every 5 s. The rest of the delay was not traced.

**Fix.** None was tried. The least value could be raised, or the sysctls set from it.

**Test.** `test_a_write_that_is_older_than_a_writeback_of_30_s_survives_a_kill` is expected to fail for a VM at 33 s.
