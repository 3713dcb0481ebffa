# The cluster file of `attach` or `collect` changed the next `resume`

**Showed as:** after `attach --cluster` with a file that named no racks, a plain `resume` dropped the run's racks in silence. Both copies went to one rack, and `collect` without it gave 0 of 15.8 s.

**Found by:** a tester of the cluster (model-run).

**Cause:** those commands note their file in the summary, so that later ones find the hosts. `resume` took a noted file for the user's word on the hosts, racks, spares and copies.

**Fix:** such a file is marked as a hint if it differs from the ledger. `resume` then takes the run's hosts and settings from the ledger, as a deputy does, and from the file only new hosts that answer.

**Test:** `test_the_file_of_a_command_that_only_reads_changes_no_later_resume` and `test_the_new_hosts_in_the_file_of_collect_join_the_next_resume`.

**Failed tries and cost:** the first fix ignored new hosts too, so a tester's `collect` and `resume --as-new-run` went on with one host, and saved no more. Two ways were not built. To note no file would leave a new folder without a way to its hosts. To take every noted file for a hint would ignore edits to the run's own.
Other edits to a file that is a hint count only with `resume --cluster`.
