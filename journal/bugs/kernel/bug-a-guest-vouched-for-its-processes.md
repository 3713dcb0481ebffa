# A guest vouched for each of its processes

**Showed as:** checks passed a client that was ended before it reported. A helper's or a health check's file spoke for it, or a server beside it made it one too.
So did its wrapper's exit, a short sleep before it left at `SIGHUP`, the end of a pause after `SIGSTOP`, and a later life after a lost buffer. A killed replica failed, as did one long write with no newline.

**Found by:** testers of verdicts.

**Cause:** files, serving and pauses were known by guest, and an exit ended all interest in a process.

**Fix:** both kernels note which process writes a file, listens, is halted or leaves something running. A process that listens where its guest has been called is a server.
A block of whole lines of the size of Python's buffer counts as a full one. `collect` keeps 0.12.0's verdicts, whose records lack these notes.

**Test:** tests/e2e/studies/test_deeds.py.

**Failed tries and cost:** a silent `warn` process beside a server, or a daemon that nobody calls, now fails a check if it is killed for good with no peer left. A VM does not note asynchronous writes.
Excusing a server that is killed over 10 s into its shutdown was weighed and not built: until the kill it is the same as one that hangs, which would then pass.

The first form also took a process for a server if any guest was called on its port's number, so that a killed replica passed. A tester of the fix (model-run) showed that a killed client
with such a port passed too, so that was taken back. The same tester found that a stray child now fails a sound run, which is open.
