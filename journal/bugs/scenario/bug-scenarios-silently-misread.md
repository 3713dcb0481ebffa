# Scenarios and flags were silently misread

**How it showed.** `--set` missed a value's aliases, or changed nothing. `kill: shard10` hit a member of `shard1`. `[db,
{any: db}]` dropped nothing. The end of a cancelled `for` ended a later kill. A member's `cpu: free` dropped its cores. An
edge made up a router. Shadow's later processes lost variables.

**Cause.** Flags were applied after aliases had been copied. Guests' names won over groups', and `logs` guessed groups from
names. A drawn guest left the later side. Holds were a count. The short form replaced the map. Edges declared nodes. The
shell filters its environment.

**Fix.** Flags are applied at the anchor, and refused if no used value comes from them or another flag overrides them; an
empty value is empty text. A name with two meanings is refused, and the run saves each guest's group. A drawn guest leaves
the sides that name it, and a draw that empties a side is made again. Each `for` has a number. The short form is spelt out
before merging. Undeclared nodes are refused. The environment goes through `env`. Whether a variable is used goes by the
text, not by what was read, so that a study may set a group's count to 0.

**Test.** `tests/scenario/meaning_test.cpp`, and the tests of names and of Shadow's environment in `test_link_figures.py`.

**Cost.** A flag on an anchored value also changes its aliases. A variable that only labelled a study's rows must be used.

**Tries at breaking it.** Ten of the eleven tests of `meaning_test.cpp` fail on the old code; the other guards against too
wide a fix. Anchors inside `<<` and under a replaced parent, nested draws, odd variable names, a program's path with `=`,
nested GraphML and overlapping group names all held. Every variable of the examples and the benchmarks' scenarios can still
be set. Twelve examples saved in some thirty ways each (encodings, line endings, slips) were read alike by `check` or
refused. A flag for a group's key that every member overrides, or for a default that every link overrides, was still
ignored, and is refused: `Flags.ForAKeyThatEveryMemberOverridesAreRefused` and
`Flags.ForADefaultThatEveryLinkOverridesAreRefused`. A group whose count comes from a flag or a template is spared, since a
study may vary it.

Two more kinds of flag did nothing, and are refused: one for a setting that an imported graph gives every link, unless the
graph's file comes from a flag or a template, and one for a key of Shadow's that is ignored.
`Flags.ForASettingThatAGraphGivesEveryLinkAreRefused` and `Flags.ForAnIgnoredKeyOfShadowsAreRefused` show them.

The refusal of idle flags was tried with 26 flags on four scenarios with an imported graph (alone, beside a link, beside a fat
tree, and with a variable), and with eight on one of Shadow's. No flag that could have had an effect was refused.
