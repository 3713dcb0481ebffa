# An SDK lost its variable

**Found by** a tester of assertions.

**How it showed.** A program that cleared its environment before its SDK began reported nothing, and the check passed on the other programs' assertions.

**Cause.** simclock sets the variable only as a program starts, and cannot see what the program does to its own memory.

**Fix.** An SDK looks for `/usr/lib/libvoidstar.so` before it reads the variable. Both kernels note that look if it fails, and then the opening of a file for reports. A look with no opening makes the check inconclusive. The first version watched only `stat` and `access`, from memory of the SDKs. Their sources showed that those for Python and Rust just call `dlopen`, so `open` counts too. To make the library appear everywhere was not tried, since a static program cannot load it.

**Test.** `test_an_sdk_that_finds_no_outlet_is_not_heard`, with a stand-in that takes an SDK's steps. The SDK for Python was also run by hand, in both kinds of guest.

**Cost.** The digests of runs with such an SDK change. A script that only tests for that library, and does not then `exec` a program with an SDK, leaves the check inconclusive. So does a program with Antithesis's coverage hooks and no SDK, if its image lacks the library.
