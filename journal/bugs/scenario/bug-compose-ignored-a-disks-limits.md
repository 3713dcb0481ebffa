# Compose's limits on a disk, and its `umask`, were ignored with a warning

**Showed as:** by reading, a service with `blkio_config.device_write_bps` of 1 MB ran on a disk of the default speed.

**Found by:** a judge of the promises and of loosened tests, a model.

**Cause:** both keys were among those that are ignored, though they change what any program that uses the disk does.

**Fix:** `umask` and the four rates are refused by name, with what to write instead. Weights are still ignored, since a guest shares its disk with nobody.

**Test:** two rows among the refusals in `compose_files_test.cpp`.

**Failed tries and cost:** the rates were not translated, since a guest has one disk, and nothing says which of the named devices that is.
