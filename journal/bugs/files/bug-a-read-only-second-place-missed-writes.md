# A folder's read-only second place missed its writes

**Showed as:** with `./src:/app`, `/app/modules` and `./src:/again:ro`, a write to `/app/f` never showed at `/again/f`. The run warned, and exited with 0.

**Found by:** the author of [the fix for folders that are bound twice](bug-folder-bound-twice-split.md).

**Cause:** a second place shows all of the first, with its inner mounts. Where that would be wrong, the plan made two copies.

**Fix:** such a file is refused by name, unless nothing can write the folder.

**Test:** `test_two_places_that_cannot_be_one_are_refused_if_either_is_written`.

**Failed tries and cost:** to run it rightly needs a mount in each path, which [would change every call that takes a node](../../decisions/scenario/services-as-containers.md#one-thing-in-two-places). Joining the two places entry by entry
would miss new names. A file that never wrote to the folder must now say `:ro` for both.
