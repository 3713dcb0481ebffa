# Damage late in a tape hid the start of a log

**How it showed.** 0.3.0 printed 14,880 lines of a damaged folder before it failed. This release printed none. Nor did `--until 1s`, since a guest had left a prompt open.

**Found by:** a tester of the results, model-run, who compared the two releases.

**Cause.** `logs` first looks ahead for the places where lines break off, and damage there ended the command before it had printed anything.

**Fix.** The look ahead goes through all tapes in step. At damage, `logs` prints the lines that are known to have ended before it, and then fails.

**Tests.** `test_whole_lines_before_damage_are_shown`. By hand, a flipped byte at each of 95 places never gave a line that the sound log lacks.

**Cost.** A line that is open at the damage is left out, and `--until` then fails even if the damage is later.

**Tries at breaking:** by a tester of the fix, model-run. None broke it. The tapes of a run on three hosts, with open lines and a kill, were flipped or cut at 12 places each.
In 360 calls, plain or with a guest, `--from`, `--until` or `--follow`, no line was wrong or out of order, and each call that succeeded printed everything. A guest's last
words with no newline counted as an open line even if it ended long before the damage.

**Second fix.** Such a line is printed if the guest's file in `guests/` ends with it: `test_last_words_before_damage_are_shown`. It is still left out if that file is gone,
or if the line breaks off in the damaged part and others follow, since nothing then says where it ended.
`test_last_words_before_damage_are_shown_although_the_guests_files_are_gone` is expected to fail.
