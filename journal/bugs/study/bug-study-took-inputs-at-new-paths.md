# A study's table took runs with other inputs, if those had new paths

**How it showed.** Seeds were added with the same `--template-directory tpl` from another folder, whose `tpl` differed. They joined the table with no warning.
So did runs after `../../../conf/app.conf`, which the first runs had lacked, appeared; after a file named by its whole path was edited, if `s.yaml`
was then spelt `./s.yaml`; and after `ldconfig` had found a new version of a library in an earlier folder.

**Found by:** a tester of the command-line tools, model-run.

**Cause.** `inputs.json` compares the paths that both sides have, and takes any new one. A path that was absent was not entered.

**Fix.** A path that a Shadow configuration names is entered when it is absent too. What is read through the flag, or through a path that climbs, is also
entered under that name, wherever it leads. So an equal copy elsewhere joins the table, and a different one does not. A file beside the scenario is also
entered by its whole path. When guests look up a library, what the run's loader cache gives for that name is entered with the look-up, which covers `dlopen` and
children's programs too. The VM kernel, which the same tester found was not entered at all, goes in by its contents.

**Not taken.** One loader cache for the whole study: runs that are added later could not use a library that was installed for them. Comparing whole caches: any
new package would stop the study.

**Tests.** In tests/e2e/test_study_inputs.py, `test_a_template_that_is_found_from_another_folder` and the four after it, and the one for the VM kernel.

**Cost.** A file that appears in `/tmp` under a name that a script mentions now stops the study, even if no guest would have read it.

**Tries at breaking:** by a tester of the fix, model-run. No sound study was refused whose Shadow configuration names a FIFO, a folder that it may not read, or an absent
folder that the study's own is then made in.
