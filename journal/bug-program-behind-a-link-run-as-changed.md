# A program behind a link was run as changed, if it changed before its first start

Workers know a file by its true path, and were told its checksum under the link's. They are told it under the true one. Test:
`test_a_program_behind_a_link_that_changes_before_it_starts_is_not_run_as_changed`.
