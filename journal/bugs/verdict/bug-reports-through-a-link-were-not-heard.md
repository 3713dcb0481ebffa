# Reports through a link were not heard

**Showed as:** a script appended a false `Always` to `sdk.jsonl` through a symbolic link, or renamed a finished file to that name, and the check passed.

**Found by:** a tester of connectors, on 0.15.0.

**Cause:** both kernels went by the last name of the path that `open` was given.

**Fix:** the name that the path leads to counts too. A call that would move or link another file to that name leaves a note among the reports, and the check then fails as it does for a report that cannot be read.
We thought of reading the moved file's contents instead. That would still miss what is written afterwards, by its old name or through an open descriptor.

**Tests:** `test_a_report_is_heard_through_links_to_sdk_jsonl` and `test_no_check_passes_once_another_file_is_named_sdk_jsonl`, in both kinds of guest.

**Cost:** a script that makes `sdk.jsonl` a link to a file of another name now fails its check, even if it writes only through that link.
