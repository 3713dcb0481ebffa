# A second command became arguments of the first

**Showed as:** `run: a && b`, and an `exec` of `x | grep -q ok`, ran only the first program and passed.

**Found by:** a tester of the tools (model-run).

**Cause:** only a check's command was searched for a shell's operators.

**Fix:** every command of a scenario goes through `read_command`, which refuses them. A line that begins with an option, and the `&` in a URL's query, cannot start a
command, and stay as they were. Shadow's `args` and Compose's commands keep those tools' rules.

**Test:** `test_a_second_command_is_refused_wherever_a_command_stands`.

**Failed tries and cost:** running such a string with `sh -c` was not tried, since an image need have no shell. An argument with a bare `;` now needs quotes.
