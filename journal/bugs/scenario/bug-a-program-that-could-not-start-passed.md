# A service whose program could not start passed, if a copy was on its PATH

**Showed as:** a misspelt `command` gave status 0 and a warning, where 0.17.0 said "cannot run". A guest without an image lost a program from a host's folder that guests do not
see, and ran a later one of that name. A copied script whose interpreter was missing gave way to the image's. No release had the first two.

**Found by:** a second tester of images and layouts (model-run).

**Cause:** the carrier searched the `PATH` in the program's place. Its failure looked like the program's own exit, and the program was no longer checked, sent or compared between hosts.

**Fix:** the program is chosen before the run, as it was. Whoever starts it then prefers the first executable file among `places_of_program`. The carrier only copies again.

**Test:** `compose/test_whole_copies.py::test_a_command_that_cannot_start_after_a_copy_fails_the_run`, and the test after it.

**Failed tries and cost:** a list of places in `Process` would have changed a saved format, so the list is worked out at each start. An image's program that cannot run is refused even if a copy would replace it.
