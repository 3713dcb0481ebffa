# An assertion's report without its newline was dropped

**Showed as:** a false `Always` passed.

**Found by:** a tester of saved states (model-run).

**Cause:** the device kept an unfinished line in the guest's memory. Its lines also belonged to the open file, which processes can share, and the JSON parser took a zero byte for the end.

**Fix:** each write goes to the records with its writer. The reader joins each writer's pieces, and every byte must be part of a JSON object or white space.

**Test:** `test_every_byte_of_a_report_counts` and `test_the_reports_of_two_processes_are_not_spliced`.

**Failed tries and cost:** none failed. A kill in the middle of a report fails the check.
