# `free` refused sound archives, and some remedies led nowhere

**Found by** a tester of the operator's commands.

**How it showed.** After a host's restart, `free` said that a sound archive had no sound copy of a log. For a lost file, it told the user to copy a `.log` that no archive has. Once the hosts had gone on from restored disks, each archive said to name a new folder, and a new folder said to use an archive. Two `free`s in one folder could fail with "cannot rename".

**The cause.** `free` gathered only if the folder showed less than the sealed epoch's end, but an epoch may end where the last one did. The two messages did not know how an archive keeps a log, or that records had been freed. The list of hosts was written without the folder's lock.

**The fix.** `free` gathers past that instant before it calls a log lost, and names the outline and the tapes. The conflict names `resume --as-new-run`. The list is written under the lock.

**The test.** `test_free_gathers_the_logs_of_epochs_that_saved_nothing_new`, `test_free_names_the_files_that_an_archive_has_lost`, `test_archives_that_old_disks_have_left_behind_name_a_way_on` and `test_two_commands_may_note_the_hosts_in_one_folder`.

**The cost.** In the first case, the archive is read twice.
