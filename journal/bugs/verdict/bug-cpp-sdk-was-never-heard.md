# The C++ SDK's assertions were never heard

**Showed as:** a false `Always` in a C++ server passed, if any other program reported. With SDK 0.4.8, a kill lost reports even for root.

**Found by:** a tester of faults, checks and studies (model-run).

**Cause:** the SDK gives up if `fchmod` fails on its output, which belonged to root. Version 0.4.8 also never flushes.

**Fix:** a change of the device's mode succeeds and does nothing. The device answers as a terminal does, so the C library flushes each line.

**Test:** `test_an_sdk_that_sets_its_outputs_mode_and_never_flushes_is_heard`. By hand, the makers' newest C++, Go and Python SDKs, and C++ 0.4.8, each passed a true `Always` and failed a false one across a kill. Go's fails an assertion of its own without cgo.

**Failed tries and cost:** giving the device to the guest's user was not built: root's `fchmod` would still lock out a worker that drops its rights. A program that chooses a full buffer itself can still lose reports.
