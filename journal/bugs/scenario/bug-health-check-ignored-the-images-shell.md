# A health check did not run in the image's shell

**Showed as:** a check that used `/dev/tcp` never passed in an image whose `SHELL` is bash, and an image without `/bin/sh` was refused.

**Found by:** a tester of images and layouts (model-run).

**Cause:** the reader did not know that Docker runs `CMD-SHELL` with the configuration's `Shell`.

**Fix:** it does the same.

**Test:** `compose/test_usual_projects.py::test_a_health_check_runs_in_the_images_shell`.

**Failed tries and cost:** the digests of such projects change.
