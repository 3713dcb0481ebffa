# A folder that a service bound twice became two

**Showed as:** with `./src:/app` and `./src/data:/data`, a write to `/data/f` never showed at `/app/data/f`. A volume that was mounted twice was
refused.

**Found by:** a tester of images (model-run).

**Cause:** each mount was a copy.

**Fix:** the second is [another place of the first](../../decisions/scenario/services-as-containers.md#one-thing-in-two-places).

**Test:** `test_what_a_service_mounts_twice_is_one_thing`, where a VM's Linux is the referee for a process guest.

**Failed tries and cost:** none tried. If a further mount lies inside either place they cannot be one. That is [refused if either can be written](bug-a-read-only-second-place-missed-writes.md).
