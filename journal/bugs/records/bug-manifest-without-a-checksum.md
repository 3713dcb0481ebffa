# A flipped bit in an earlier release's manifest gave part of the run

**How it showed.** With each bit of each digit flipped in turn in six released folders, `trace` or `logs` printed
something else with status 0 whenever one tape's number became another's. A lower `saved_until_ns` did the same to an
unfinished run.

**Cause.** Releases up to 0.3.0 wrote no checksum, and nothing else was asked.

**Fix.** Such a manifest must say what its tapes say, and list none twice. The tapes cannot tell how much of an
unfinished run was shown, so `trace` and `logs` print what the manifest gives and then fail if the summary has more.

**Tests.** `Manifest.WithNoChecksumIsHeldToTheTapes`, and
`test_an_unfinished_run_whose_manifest_has_no_checksum_is_held_to_its_summary`.

**Cost.** Opening such a folder reads its tapes once more, until `collect` has written the manifest again.

**Tries at breaking.** In nine released folders: 40 random flipped bits anywhere in the manifest, lines removed, `complete` turned round and
`files_at` renamed. Of 810 answers of `trace` and `logs`, 743 were errors and the rest were unchanged.
