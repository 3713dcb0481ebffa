# Each boot of a VM reset the mode and owner of its own folders

**Showed as:** after `initdb -D .` and a kill, PostgreSQL refused its data folder.

**Found by:** a tester of guests' state (model-run).

**Cause:** init set them for `/home/guest`, `/tmp` and `/var/tmp` at every boot.

**Fix:** it sets them only as it makes the folders.

**Test:** `test_a_boot_keeps_the_modes_and_owners_of_the_guests_own_folders`.

**Failed tries and cost:** none.
