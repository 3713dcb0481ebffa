# Records are called saved after a copy of their log has rotted

This is open, and no fix was tried.

**How it shows.** At 1 s, a bit flips near the start of one copy of a log, and its size and times stay as they were. The run goes on and is called saved until 2 s.
The command is then killed, and the host with the sound copy is lost. `collect` fails: "records were saved until 2 s, but reach only 0 now".

**Found by:** a reading of the manual for limits that excuse lost data (model-run).

**Cause.** A commit looks only at a log's size and times. Its bytes are read again after a rest of at least twice `--host-timeout`, and at the run's end.
So this takes two faults within one such rest.

**Test.** `test_what_is_saved_after_a_copy_has_rotted_outlives_one_host`, an expected failure. It passes without the flipped bit.
