# A container's restart kept additions to /etc/hosts

**Showed as:** an entrypoint that appends a line had one more at each start. Docker writes the file anew.

**Found by:** a tester of guests (model-run).

**Cause:** a restart renewed only what is in memory.

**Fix:** both kinds put back `hosts` and `hostname`, unless a mount gives them.

**Test:** `test_a_container_starts_again_with_its_first_hosts_file_unless_that_is_mounted`.

**Failed tries and cost:** none.
