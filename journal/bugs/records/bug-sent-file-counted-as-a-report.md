# A file that the scenario sent counted as a client's report

**Showed as:** a command's check passed although every client was killed before it wrote anything, if it had `files` or an empty history. A server's data spoke for its killed audit.

**Found by:** a tester of verdicts (model-run).

**Cause:** any entry in the guest's folder was taken as a report by all its processes.

**Fix:** only data in a file that was not sent counts, and not for an `exec`.

**Test:** `test_a_sent_or_empty_file_is_no_report` and `test_a_servers_files_do_not_speak_for_its_audit`.

**Failed tries and cost:** we first left out whole sent folders, and a tester's client wrote its history in one. A killed client that only adds to a sent file fails the check. The results do not keep large sent files to compare with.
