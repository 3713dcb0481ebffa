# A metric over 2^53 lost its last digits

**How it showed.** `date +%s%N` printed 1893456000000818282, and the summary and the table had `1.8934560000008182e+18`, with no warning.

**Found by:** a tester of the command-line tools, model-run.

**Cause.** Every number was read as a `double`.

**Fix.** A printed whole number of up to 64 bits is compared exactly, and written as a JSON integer. Sums and means are taken as before.

**Test.** `test_a_whole_number_of_up_to_64_bits_keeps_every_digit`.

**Cost.** Twice the memory for each line that matches. `verify` still compares figures as `double`s, so that it passes a summary which a tool such as `jq` has rewritten.
