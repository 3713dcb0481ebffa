# Records were called saved after a copy of their log had rotted

**How it showed.** At 1 s, a bit flips near the start of one copy of a log, and its size and times stay as they were. The run goes on and is called saved until 2 s.
The command is then killed, and the host with the sound copy is lost. `collect` failed: "records were saved until 2 s, but reach only 0 now".

**Found by:** a reading of the manual for limits that excuse lost data (model-run).

**Cause.** Results are an unbroken stretch from time 0, so each new record depends on every old byte. A commit looks only at a log's size and times. Its bytes
are read again after a rest of at least twice `--host-timeout`.

**Fix.** Each copy of a log, and of `setup`, has a parity file, which is made from the bytes in memory as they are written. A host mends what it sends, and
mends its own copy if no other host has a sound one. That holds for a log of any size, and also for rot that comes after the last commit.

**Not taken.** Neither was built.

- Reading everything again before the saved point moves. A host with 5 GB of logs would be behind by at least one such reading, and by minutes if its disk
  is to do other work. Rot just after the reading would cost as much as before.
- Passing over a damaged frame, to keep those after it. Guests' output, the digest and the fates of packets all need what came before.

**Tests.** tests/e2e/test_silent_rot.py, and `ParityTest` with 63 seeds.

**Tries at breaking:** by a tester of the fix, model-run, who found three ways to lose a run. Each has a test in the same file.

- `resume` with other settings writes a new `setup`. After a power cut its parity could be the old one's, and each host then "mended" its sound file into
  nonsense: `no host that answers has the data`. A `setup` that passes its own checksum is now sent as it is.
- A last copy was replaced by its mended form before that was synced, so a power cut could leave neither. The log is now synced first, and then its parity is
  replaced for good.
- A host that could not read a block of its `setup` told nothing of the run, so nobody asked it to mend that.

**Cost.** A fifteenth more room for logs, and one more write of up to 70 KiB, without a sync, for each batch of records on each of its two hosts.

**What was left.** Two bad blocks a multiple of 64 KiB apart in one MiB were past mending, and checkpoints and large files had no parity:
see [the next entry](../cluster/bug-a-damaged-last-copy-lost-the-run.md).
