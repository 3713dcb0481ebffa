# A study took a crafted twin for its input

**Found by** a developer, by reading the code.

**How it showed.** After a file was replaced by one with the same XXH3 sums, `resume` passed, and new runs joined the table.

**The cause.** `inputs.json` had hashes with no key.

**The fix.** Each study draws a key, and takes GMAC of its files, names, links and variables. SHA-256 would be four times slower, and 64 bits of it can be made to collide. Only the build that began a study goes on with it, so no earlier file must match.

**The test.** `test_a_study_takes_no_twin_for_its_input`.

**The cost.** About 0.06 s of CPU for each reading of 500 MiB. `resume` of a finished study with such a file reads it twice, and its user time went from 0.09 s to 0.20 to 0.24 s.
