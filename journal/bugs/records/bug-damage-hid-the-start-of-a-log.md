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

**Third try.** Such a line cannot be put in the log. Take two runs that differ only in that the guest of one adds ` more` to the line in the part that is later damaged.
Without `guests/`, what can be read before the damage is the same, but the sound log of one has `bye` there, and that of the other has `bye more` much later. So whatever
is printed at that place is wrong for one of them. `logs` now quotes these lines in its error, with their times and guests, so that they are not lost:
`test_a_line_that_may_go_on_in_the_damage_is_quoted_with_the_error`. Reading on past the damage does not help. A later segment has no count of a stream's earlier bytes, and of the damaged one only a checksum, so all after the damage is alike for both runs too.

**Tries at breaking** that, by a tester of it, model-run. With a bit flipped at seven places of a tape, the output was always the start of the sound log, and control characters in the quoted lines were escaped. A line is quoted
whole, even one of 300 kB.
