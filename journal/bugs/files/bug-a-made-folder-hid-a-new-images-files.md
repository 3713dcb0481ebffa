# A folder that the guest had made hid a new image's files

**Found by:** a tester of guests.

**How it showed.** Version 1 made `/var/app`, and the image of version 2 had `/var/app/schema`. The guest never saw that file.

**Cause.** Only folders that came from an image or the scenario were merged.

**Fix.** Every folder merges with the new image's at its path. Names that the guest has removed stay removed. See [the decision](../../decisions/scenario/what-a-guest-has-written.md).

**Test.** `events/test_drawn_upgrades.py`.

**Cost.** None.
