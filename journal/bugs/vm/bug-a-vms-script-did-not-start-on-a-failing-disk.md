# A VM's script did not start on a failing disk

**Showed as:** with `run: ./script`, `disk.errors` and a `kill`, the whole run failed with "cannot run /scenario/script: Input/output error", whatever `expect` said. A process guest completed, and so did 0.11.0's VM.

**Found by:** a tester of [the fix that caused it](bug-a-vms-overlay-showed-through.md) (model-run).

**Cause:** that fix made given files cold after a `kill`, and spared only ELF files. So `execve` read the script's first line from the disk, and a failed `execve` ends the run.

**Fix:** a file that begins with `#!` counts as a program too.

**Test:** `test_so_does_a_vms_script`.

**Failed tries and cost:** every read of such a file was then free, until [a later fix](bug-a-vms-given-files-missed-the-disk.md).
