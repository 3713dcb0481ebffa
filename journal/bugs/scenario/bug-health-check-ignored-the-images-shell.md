# A health check ran in the image's shell, unlike in Docker

**Showed as:** in an image whose `SHELL` has `-o pipefail`, the sound check `yes ok | grep -q ok` ended with status 141, and the run failed. No release had this.

**Found by:** a second tester of images and layouts (model-run).

**Cause:** a wrong fix. Docker's health check takes its shell from the container's configuration, so an earlier tester took `/bin/sh` for a bug. But the daemon never copies
`Shell` from the image to the container, and Compose has no key for it. Both readings are of Docker's source, and no daemon was run.

**Fix:** that change is undone.

**Test:** `compose/test_usual_projects.py::test_a_health_check_does_not_run_in_the_images_shell`.

**Failed tries and cost:** none.
