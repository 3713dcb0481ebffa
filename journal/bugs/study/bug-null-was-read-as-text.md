# `null` reached guests as text, and blank values became `null`

**Showed as:** `--set guests.a.env.X=null` gave `X=null`. `shrink` turned a blank `flags:` into the word `null`, so every trial failed, and it said that no fault was needed.

**Found by:** a tester of the tools (model-run).

**Cause:** maps with free keys read a null's spelling, and the writer spelt every null alike.

**Fix:** `null` and `~` leave out an entry of `env`, `sysctl` or `names`, and make a variable empty. A blank stays empty text. The writer keeps the spelling, which still
counts in a list of words.

**Test:** `test_null_gives_the_default_and_the_saved_scenario_means_the_same` and `test_shrinking_keeps_blank_values_blank`.

**Failed tries and cost:** libyaml writes a blank within braces as `''`, so a map that holds one is written as a block.
