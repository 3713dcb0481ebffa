# Names led out of a received folder

**Found by:** a tester of the operator's tools, for a guest's name in `run.json`. The others were found by reading every path that is built from stored text.

**How it showed.** With a path for a guest's name, `files --out` planted files anywhere. A forged setup did the same to `collect`. By the code, an image's strong id made folders outside the cache, and a
forged manifest had a local agent remove any folder as a piece of a checkpoint.

**Cause.** Some users of those names checked them, and most did not.

**Fix.** Each is checked where it is read: guests in `run.json`; guests, sent files and strong ids in a setup; and every `StoredFile` as it is decoded, whether from a vote, a log or the wire.
A run's id, a study's folder names, tapes' names and guests' own paths were safe already.

Two paths in a summary lead outside by design: `cluster_file`, which is only read, and `state_folder`, where `resume` puts `summary.json` and `agents/`. That is refused if the place holds
another run, and now also if it has links at those names.

**Test.** `GuestsNames.ThatArePathsAreDamage` and `ForeignNames.*`.

**Cost.** None.
