# A sparse file's holes travelled as zeros

**Found by:** a tester of limits.

**Showed as:** `hosts add` had moved 25 GB after 25 s for a file of 1 TiB with 2 MiB of data, and `files --out` was as slow.

**Cause:** a `ReadRequest` was always answered with every byte of its range.

**Fix:** a request for a file of the scenario has `omits_zeros`. The agent skips what is a hole in both the file and its parity, since damage may have made a hole of data.

**Test:** `test_holes_do_not_travel_between_hosts`, and `test_data_that_has_become_a_hole_in_the_only_copy_is_mended`.

**Cost:** a new field on the wire.
