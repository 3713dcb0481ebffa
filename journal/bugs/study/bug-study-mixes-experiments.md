# One study's table mixed experiments

**How it showed.** An edited graph or profile, a new file in a sent folder, a link that pointed elsewhere, swapped
contents and a changed program all went unnoticed. A new value that named another file was refused.

**Cause.** The study kept an unordered set of hashes of the files that a sample of its values sent.

**Fix.** Loading notes every path that it reads or sends. Each run, once it has packed its files, enters their hashes
and its hosts' fingerprints in `inputs.json`, and is refused if one differs. The study's own folder is left out of a
folder that is sent.

**Tests.** `test_study_inputs.py`.

**Cost.** Each run reads its sent files once more.

**Tries at breaking it.** Two kinds of change still got into a table: [hosts' files](bug-study-mixes-host-files.md) and
[a name that meant another program](bug-study-name-means-another-program.md). A study whose folder was the one that it
sends stopped before its first run, blaming a change; it is refused with the reason.
