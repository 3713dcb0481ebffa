# The image's program ran in place of the one that a copy had brought

**Showed as:** one service filled a volume with a virtual environment, which was first on the next one's `PATH`. That one's `command: tool` silently ran the image's
`/usr/bin/tool`, while `env tool` ran the volume's. With two such folders on the `PATH`, only the first was tried.

**Found by:** a tester of images and layouts (model-run).

**Cause:** programs are looked up before the run, and one that could be seen then was preferred.

**Fix:** in a guest that takes a copy, the `PATH` is searched again as each program starts.

**Test:** `compose/test_whole_copies.py::test_a_command_is_sought_on_the_path_once_the_copy_has_arrived`, and the test after it.

**Failed tries and cost:** `env` would do, but an image need not have it. At first the carrier searched, which [hid failures](bug-a-program-that-could-not-start-passed.md).
