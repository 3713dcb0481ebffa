# A study's runs could read different versions of a host's file

**How it showed.** A guest read a file of its host. The file was edited between two runs, and both were `completed` in
one table. So it was with a program that a shell starts, a link, and the names in a folder.

**Cause.** Only the programs that the scenario names, and their libraries, were compared between runs. All else that
guests are told about their hosts' files was compared only within a run.

**Fix.** A run checks each new answer against `inputs.json` before its records are committed, and fails if it differs.
It enters its answers before it commits the records that rest on them, and no sooner, so that an abandoned stretch binds
no other run. The study then starts no more runs. Once the file is back, `resume` goes on with all of them.

That first mend compared only answers to the same question, so one run could find a file that another's listing lacked. Each
listing's entries and each look-up's type of file are now entered too, and held against each other.

**Tests.** `test_no_run_completes_on_another_version_of_a_hosts_file`, and
`test_one_runs_listing_is_held_against_anothers_look_up`.

**Cost.** A study cannot be continued after a change to anything that its guests looked at, such as a folder that they
listed, nor on hosts whose files differ. `inputs.json` has an entry for each name that was listed. If
two runs meet different versions at the same moment, the later may have committed its own, and cannot be resumed until its
folder is removed.

**Tries at breaking it.** Seeds were added after new files had appeared in /tmp, /var/tmp and the study's parent folder. Guests
that listed the first two, which are their own, went on, as did `python3 -c`, `bash -l` and Redis. One that listed the parent
was stopped, and so was Python with its script there, since it lists that folder. The refusal is kept: one more file there changed
the digest of a Python run. The manual says how to avoid it.

**Tries at breaking:** listings against look-ups, by a review of the fix, model-run, each in both orders. A link that became a file, a folder listed through a link,
a new folder above the file asked for, and a name that is not UTF-8 were all noticed. Hidden folders, FIFOs, dangling links, `/` and `/var/log` raised no false alarm.
