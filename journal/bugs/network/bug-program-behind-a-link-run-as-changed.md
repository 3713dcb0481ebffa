# A program behind a link was run as changed, if it changed before its first start

Workers know a file by its true path, and were told its checksum under the link's. They are told it under the true one. Test:
`test_a_program_behind_a_link_that_changes_before_it_starts_is_not_run_as_changed`.

**Tries at breaking:** by a tester, model-run. In process guests and VMs, the run failed and named the file when it was replaced behind two links or
a linked folder, rewritten in place, or was a script. One try broke it, and has been mended: [turning the link itself](bug-turned-link-runs-another-program.md).
