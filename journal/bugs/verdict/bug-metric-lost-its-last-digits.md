# A metric over 2^53 lost its last digits

**How it showed.** `date +%s%N` printed 1893456000000818282, and the summary and the table had `1.8934560000008182e+18`, with no warning.

**Found by:** a tester of the command-line tools, model-run.

**Cause.** Every number was read as a `double`.

**Fix.** A printed whole number of up to 64 bits is compared exactly, and written as a JSON integer. Sums and means are taken as before.

**Test.** `test_a_whole_number_of_up_to_64_bits_keeps_every_digit`.

**Cost.** Twice the memory for each line that matches.

**`verify` passed a change in those digits,** since `metrics.json` had doubles. It now has such a figure as an integer, which must match exactly, so
a summary whose digits a tool has rounded fails. What earlier releases kept is still compared as doubles. Test: `test_verify_sees_a_change_in_the_last_digit`.
