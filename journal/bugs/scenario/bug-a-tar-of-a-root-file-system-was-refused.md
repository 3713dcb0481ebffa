# A tar of a root file system was refused

**Showed as:** `run` refused the images that both `make-image` scripts give, so neither corvid-ceph nor the Patroni example ran as the manual said. Every earlier trial had unpacked them by hand.

**Fix:** a tar with no manifest is one layer. One that has members where images keep their layers is refused, since it is a damaged image and no root file system.
Requiring `bin`, `usr` or `etc` was considered and dropped: a tar from `docker buildx` for a static program has none of them.

The cache's format rose with this change. 0.13.0 had added a search for the cluster's key without raising it, so an image that 0.12.0 had packed was never searched.

**Test:** `images/test_reading_images.py`, with tars laid out as `mmdebstrap` and `docker export` lay them out. Both examples were run by hand, as the manual says.
