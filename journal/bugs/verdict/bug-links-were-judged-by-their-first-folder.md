# Links were judged by their first folder

**Showed as:** a check passed on a history that lay behind a link into `/usr/src`, or into a volume below `/usr`. A mounted virtual environment with a link to `/opt/conda/bin/python3` made a check inconclusive.

**Found by:** a tester of studies, after 0.16.0.

**Cause:** all of `/usr` counted as the system, and nothing else as a place for programs.

**Fix:** a writable volume, and the folders in which images keep applications, never count as the system. A file in any folder named `bin` does.

**Tests:** `test_a_command_is_not_run_on_a_link_that_leads_elsewhere_in_the_results`, `test_a_command_is_not_run_on_a_link_into_a_volume_among_the_systems_files`.

**Cost:** it is still a rule of names. The results do not tell which files a guest has written outside its working folder and volumes.
