# One study's table mixed experiments

**How it showed.** An edited graph or profile, a new file in a sent folder, a link that pointed elsewhere, swapped
contents and a changed program all went unnoticed. A new value that named another file was refused.

**Cause.** The study kept an unordered set of hashes of the files that a sample of its values sent.

**Fix.** Loading notes every path that it reads or sends. Each run, once it has packed its files, enters their hashes
and its hosts' fingerprints in `inputs.json`, and is refused if one differs. The study's own folder is left out of a
folder that is sent.

**Tests.** `test_study_inputs.py`.

**Cost.** Each run reads its sent files once more.
