# An unusable place for a state was found only after the run

**How it showed.** With `--out`, a `--save` below a file was not refused. The whole run was made, and the command then failed without saying that the results folder had the state. A full disk under `--save` ended in the same way.

**Found by:** a tester of upgrades and saved states.

**Cause.** The folder is first touched when the state is put there, and that error was passed on bare.

**Fix.** Before the run, the nearest part of the path that exists must be a folder that can be written. A later failure says where the state is, and that `resume` tries again.

**Test.** `test_what_cannot_be_meant_is_refused` and `test_a_state_that_cannot_be_put_in_its_folder_is_kept_until_it_can` in `test_saved_states.py`.

**Cost.** None.
