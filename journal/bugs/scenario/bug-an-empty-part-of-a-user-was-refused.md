# A user with an empty part was refused

**Showed as:** `user: ${UID}:${GID}` was refused with `unknown user ''` if the shell had not exported those. Docker runs it as root.

**Found by:** a tester of images and layouts (model-run).

**Cause:** both parts were looked up as names.

**Fix:** with an image, an empty user is root, and an empty group is the user's own.

**Test:** `compose/test_usual_projects.py::test_either_part_of_a_user_may_be_empty`.

**Failed tries and cost:** none. The warning about variables that are not set remains.
