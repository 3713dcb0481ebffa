# The OOM killer took every process for one deleted file

**Found by** a tester of guests' kernels.

**How it showed.** A worker reserved a deleted file in a tmpfs past `memory`. It was killed, and so was an idle shell beside it.

**Cause.** The killer went on while the file was still open in the doomed process. It discounted such a process's pipes, but not its files.

**Fix.** While a process is about to exit, no file in memory counts, and each exit brings another check. A file that outlasts its writer
therefore still costs the next process its life, as on Linux.

**Test.** `memory/test_shared_memory_beside_linux.py`, with `deleted`.

**Cost.** None but the digests of such runs.
