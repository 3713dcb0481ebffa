# A command that went on in an indented line was refused

**Showed as:** `run: >` with `sh -c` on one line and its script indented on the next ended with status 2. 0.9.0 ran it.

**Found by:** a tester of inputs (model-run).

**Cause:** YAML's `>` keeps the break before a line that is indented further, and the new search for second commands took it for one.

**Fix:** a line that is indented under the first continues it.

**Test:** `test_an_indented_line_continues_a_command`.

**Failed tries and cost:** none tried. A second command that is indented under the first becomes its arguments, as in 0.9.0.
