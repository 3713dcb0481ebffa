# A takeover forgot the settings, and the hosts' names and roles

**Showed as:** a run was resumed with `copies: 3` while host0 was down. After a restart it went on with two copies. A takeover also made spares again of hosts that a new cluster
file had promoted, and gave a lost host another's name.

**Found by:** a review of the cluster's design, and a tester of the promises (model-run).

**Cause:** a deputy took its settings and spares from the lowest-numbered host's setup, which had no version. It numbered a silent host by its place in a list of addresses.

**Fix:** all of these are in the ledger.

**Test:** `Takeovers.KeepTheSettingsThatAHostHasMissed` and `test_a_takeover_keeps_the_hosts_names_and_roles`.

**Failed tries and cost:** none.
