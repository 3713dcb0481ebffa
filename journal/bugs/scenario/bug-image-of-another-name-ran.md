# An image with another name ran

**Showed as:** `image: billing/api` ran `shop/api`. So would `image: alpine` run a layout whose only tag was `alpine`, and `docker.io/library/api` ran
`localhost/api`.

**Found by:** a tester of images (model-run).

**Cause:** a bare tag was filed under the file's name although the manifest had a full one, and was also tried as a name. `localhost/` was dropped
from both sides.

**Fix:** a file's name counts only for an image with no full name, and a tag is a name only if it is the file's too. A short name may mean Podman's
`localhost/` image, but a full one means itself. One nameless file may not stand for two names in a run.

**Test:** `test_a_name_matches_only_its_own_image` and `test_an_image_with_no_name_does_not_stand_for_two`.

**Failed tries and cost:** none tried. A layout `all` with the reference `redis` is now `all:redis` alone.
