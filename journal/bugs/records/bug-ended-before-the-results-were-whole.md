# A run was `ended` before its results were whole

**How it showed.** A coordinator that died just after a Shadow run's last summary left `hosts/` missing or cut short. One read error at the end left a
`completed` run with no metrics or events, and its study's table said that no event had missed. `resume` did nothing to either.

**Found by:** a tester of the command-line tools, model-run.

**Cause.** The layout was written after the last summary. Errors in taking metrics and events became warnings, after `ended` was set.

**Fix.** All three come before the summary. If one fails, the run is `failed` with that error and has not ended, so `resume` completes it.
`collect` fails too, and keeps the summary that was there.

**Tests.** `test_a_shadow_run_has_not_ended_before` and `test_a_run_has_not_ended_before_its_metrics`, in tests/e2e/test_folders_in_use.py.

**Cost.** None. Part of a capture can still lie in the folder of a run that has not ended.

**Nearby.** If the sync after a manifest's rename failed, the summary stayed behind the records, and `verify` failed the folder. It now follows what
the manifest shows: `test_the_summary_keeps_up_with_a_manifest`.

**Tries at breaking:** by a review of the fix, model-run. A layout that can never be written now kept its run from ever ending: a guest's folder called `eth0.pcap`, or a file
system without hard links. A folder in the way now becomes `NAME~2`, and a file that cannot be linked is copied: `test_a_folder_in_the_way_of_shadows_layout` and
`test_a_shadow_run_ends_on_a_file_system_without`. The collected results of all earlier releases still verify.

A tester of the results, model-run, also tried a guest's own `eth0.pcap~2`, files of mode 0, a FIFO, and a link with the name of its output. Each run ended. `collect` refused a link
in place of `hosts/NAME`, and wrote nothing through it. But [each `collect` added an `eth0.pcap~N`](../cluster/bug-collect-set-a-folder-aside-again.md).
