# A `done` line on standard error spoke for standard output

**Showed as:** a client's complaints lay in the buffer of standard output when its `stop` came, and the check passed.

**Found by:** a reader of the known bugs (model-run).

**Cause:** a line on either stream counted as the end of both.

**Fix:** such a line counts only if that life then runs to its end, undisturbed.

**Test:** the lives named "is done on stderr" in `verdict/test_hearing.py`.

**Cost:** a client that prints `done` on standard error and is stopped must move that line.
