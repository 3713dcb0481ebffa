# Ordinary names of racks were refused, and look-alike letters made two racks

**Found by** a tester of archives, in the fix for [a pasted space](bug-a-pasted-space-made-one-rack-two.md).

**How it showed.** An agent with a wide digit, an en dash, a curly apostrophe or a Persian non-joiner in its `--rack` did not start, although that of 0.15.0 did. A Latin and a Cyrillic `a` still made two racks.

**Cause.** The fix judged each name alone, so it had to refuse every character that might have a twin, and could not refuse letters.

**Fix.** Names are kept as they are given, and racks are told apart by `looks_of_rack`. That serves the places of copies, the warnings, and a study's choice of hosts.

| Option | Outcome |
| --- | --- |
| Refuse two names of one run that look alike | Not built. A host that joins later would stay out, and the run would have fewer copies. |
| Rewrite names as they are read | Not built. A Russian name would be shown half in Latin letters. |
| ICU's table of confusables | Not built. It would be a new dependency, and takes `1` for `l`. |
| Compare by looks | Built. To take two racks for one never claims more safety than there is. |

**Tests.** `RackName.*` and `test_names_that_look_alike_are_one_rack`.

**Cost.** Two real racks with a Latin and a Cyrillic `A` count as one. The table has only the plain twins of ASCII. An accent that is stored apart from its letter is still refused.
