# A Shadow program with a name of 244 bytes failed its run at the end

**How it showed.** The run reached its end, and failed with `cannot link ...: File name too long`. So did `collect`, and `hosts/NAME` stayed empty.
A search for others of the kind found that a results path of about 4,000 bytes ended in `no majority` after 18 s, or in `Connection reset by peer`.

**Found by:** a tester of [the fix for folders that are set aside](../cluster/bug-collect-set-a-folder-aside-again.md), model-run. It is older than that fix.

**Cause.** `NAME.1000.stdout` is then longer than a file's name may be. Nothing checked that a run's own paths fit below the user's.

**Fix.** The program's name is cut to fit; the process id keeps such names apart. `collect` lays out a run that failed in this way. A results folder, or a host's data folder,
must leave 200 bytes of `PATH_MAX`, and room for the longest of the scenario's files. Otherwise it is refused before anything starts. Other names that simclock makes were
looked at: guests' names have at most 63 bytes, a study's folders 117, and `NAME~N` was cut already.

**Tests.** `test_a_shadow_program_with_a_long_name_is_laid_out_or_refused`, and the last four of tests/e2e/test_results_paths.py.

**Cost.** A results path of 3,880 to about 3,960 bytes could complete a run that took no checkpoint, and is now refused.
