# A data folder without hard links failed on large files, and a full one did not name the file

**How it showed.** On such a file system any file over 256 KiB failed the run. A disk that filled during sending gave only a size.

**Cause.** Sent files and adopted logs were only ever linked.

**Fix.** `share_file` copies where the file system refuses a link. The message names the file as the scenario does.

**Tests.** `test_a_data_folder_needs_no_hard_links`, which makes `link` fail, and `test_a_disk_that_fills_while_a_file_is_sent_names_the_file`.

**Cost.** There, each epoch copies the large files, and runs do not share them.

**Tries at breaking it.** `resume --as-new-run` [did not find the large files](bug-new-run-lost-the-sent-files.md), which is
mended. Links were again made to fail by a preloaded library.
