# Opening a file into a ring's slot dropped its locks

**Showed as.** A second process got a write lock that the first still held. With no descriptor free, the open gave `EMFILE`.

**Found by:** a tester of programs.

**Cause.** The request borrowed an ordinary descriptor, and closed it.

**Fix.** Calls give their new file to `Thread::add_file`, which hands it straight to the request if that names a slot.

**Test.** `conformance/uring/opening_with_no_descriptor.c`, which Linux runs too.

**Failed tries and cost.** None.
