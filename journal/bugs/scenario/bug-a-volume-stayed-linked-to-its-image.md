# A volume's files stayed linked to the image's

**Showed as:** an image had `/data/db` and `/seed/db` as one file, and a volume lay on `/data`. A write to the first changed the second. Docker copies the folder.

**Found by:** a tester of the fixes to containers, a model.

**Cause:** a volume that began as its own service's folder was left in place.

**Fix:** it is mounted from the image, as one from another service's image already was. Such a mount has its own files.

**Test:** `test_volumes_are_copies.py`.

**Failed tries and cost:** a volume on `/etc` then hid `hosts`, so that one is still left in place.
