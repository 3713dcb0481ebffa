# Hard links took quadratic time

**Found by:** a tester of limits.

**Showed as:** there were three ways.

| Case | The run's own CPU seconds: 0.17.0; without the links |
| --- | --- |
| `stat` of 6,000 files in a folder of the host, each with a link in a backup | 9.0; 0.2 |
| The same for 6,000 names of one file | 45.6; 0.3 |
| A guest leaves 20,000 names of a file of 64 MiB | 9.8; 0.7 |

**Cause:** a worker read the whole folder for each file that had a second link anywhere, and so did an agent that checked those answers. The answer for a file also listed all its names, and went into the log. At the end, each name was exported with all its contents.

**Fix:** a folder is searched once. A file's answer is the number of its names and the first of them. A file's later names end as its first did, in both kinds of guest, and the records are the same as before.

A VM that has to be booted again for its files still sends each name whole, since the first boot may have cut the first name short.

**Test:** `test_a_folder_of_the_host_is_searched_for_hard_links_once` counts how often the folder is opened. Saving differs only in its time, so `benchmarks/growth.py names` measures that, and `test_each_name_of_a_final_file_has_all_its_bytes` checks the result.

**Cost:** none.
