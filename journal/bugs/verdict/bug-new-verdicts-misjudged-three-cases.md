# The new verdicts misjudged three cases

**Showed as:** `(sleep 1; echo 7) & printf lost=; wait` printed `lost=7`, and `at_most: 0` passed. A check that named a silent server failed for its helper with `expect: any`.
`--from` refused a state that lay beside a Python script of the host. No release had these.

**Found by:** a tester of the fixes to verdicts (model-run).

**Cause:** [lines are kept apart by their writer](../../decisions/kernel/lines-by-writer.md), and neither half matched. Any guest in `from` counted as a client. Python lists its script's folder, and the state was a new name there.

**Fix:** where writers were interleaved, the output is read once more as the file has it. If more lines match that way, the metric warns and its checks fail. A guest with a process that keeps running is
a client only if its group has one. A changed listing makes the run begin at time 0.

**Test:** `studies/test_verdicts_in_corners.py`.

**Failed tries and cost:** joining any child's output to its parent's open line would splice them again. Interleaved output is read twice, and such a state saves no time.
