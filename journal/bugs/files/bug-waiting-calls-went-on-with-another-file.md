# A call that waited went on with another file

**Showed as.** One thread closed a descriptor while another's `copy_file_range` waited, and the number was used again. The copy wrote 66 MB over an unrelated file. `sendfile` sent the wrong file.

**Found by:** a tester of programs.

**Cause.** A handler runs again from the top after each wait. Each had to remember to hold its file, and there was room for only one.
`splice`, `tee`, `vmsplice`, `mmap`, `ioctl`, `waitid` and the descriptors that `sendmsg` passes were looked up again too.

**Fix.** `Thread::file` keeps whatever it looks up until the call ends, and handlers use that. The table's own look-up is now called `current`, for `poll` and `select`, which follow the number on Linux too, and for requests that hold their file themselves.

**Test.** `conformance/files/calls_hold_their_files.c` tries 20 kinds of wait beside a `close` and a `dup2`. Linux runs all but the three that wait for the disk.

**Failed tries and cost.** Each call counts a reference to its file. That was not measured.
