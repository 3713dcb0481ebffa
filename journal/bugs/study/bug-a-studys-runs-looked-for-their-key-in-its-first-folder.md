# A study's runs looked for their key by way of its first folder

**Found by** a tester of ended runs and studies.

**How it showed.** With `--cluster ../cluster.yaml`, `collect`, `files` and `discard` could not read the key once the shell's folder of that time was removed.

**The cause.** The study wrote the key's path, with its dots, into each run's cluster file.

**The fix.** A key's path loses its dots when a cluster file is read. That also mends the studies of earlier releases.

**The test.** `test_a_studys_runs_find_their_key_without_the_folder_that_it_was_begun_in`.

**The cost.** None.
