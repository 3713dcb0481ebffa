# An upgrade kept the old program

**Found by:** testers of guests, of stores and of connectors.

**How it showed.** A guest went on running version 1 after it had removed another hard link to the program, opened it for writing, run `chown -R`, or made an overwrite that the `kill` undid.

**Cause.** A process guest took any new change time for a write, and a VM any copy in the overlay.

**Fix.** Both record that bytes were saved. A changed mode or owner is set on the new image's file. See [the decision](../../decisions/scenario/what-a-guest-has-written.md).

**Test.** `events/test_drawn_upgrades.py`, `test_only_bytes_that_were_saved_make_a_file_the_guests_own_even_if_they_are_the_same` and `test_a_chown_of_a_whole_folder_keeps_no_old_program`.

**Cost.** A file that a guest only touched, chmodded or chowned no longer keeps its old bytes.
