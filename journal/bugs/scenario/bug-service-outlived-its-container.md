# A service kept its tmpfs over a restart, and its children after its end

**Showed as:** a lock in `tmpfs` or `/dev/shm` was still there after `restart`. A service whose program had exited went on answering, and could even
become healthy.

**Found by:** a tester of images (model-run).

**Cause:** a service was a guest like any other, whose mounts last until a power loss.

**Fix:** a guest with `container` gets new folders in memory at each start of its program. When that ends for good, its other processes are killed and
its checks stop.

**Test:** `test_each_start_finds_tmpfs_and_shared_memory_empty` and `test_all_of_a_service_ends_with_its_program`, in both kinds of guest.

**Failed tries and cost:** none tried. As in Docker, an `exec` that is running when its service ends is killed.
