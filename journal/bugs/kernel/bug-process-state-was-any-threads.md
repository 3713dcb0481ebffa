# `/proc` gave a process the state of any of its threads

**Showed as.** `/proc/PID/stat` said `R` while the main thread slept, so LTP's futex_wait03 hung. `tgkill` of a main thread that had ended gave
`ESRCH`.

**Found by.** A tester of programs, beside a VM.

**Cause.** The state was made up from all threads, and a main thread left nothing behind.

**Fix.** The state is the main thread's, or `Z` once that has ended. Its id answers `tgkill` until the process is reaped.

**Test.** `tests/conformance/procfs/main_thread.c`.
