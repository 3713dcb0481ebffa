# A scenario's files lose their permission bits (open)

**How it shows.** A key of mode 0600 in `files` arrives as 0644, in both kinds of guest, and `ssh-keygen` calls it too open. A VM also shows made-up bits for the host's files and folders.

**Found by:** a tester of guests (model-run).

**Cause.** A bundle says only whether a file may be run. A VM offers to everyone what the host's owner may do, since the host has the last word on who may read.

**No fix was tried.** It was found too late. Bundles would need a new format, and results would then depend on the umask with which a scenario was checked out. A VM would need a way to let every user read
what it shows as closed. The manual now says what a guest sees, and `chmod` in the guest serves for a key.

**Tests.** `test_a_scenarios_file_keeps_its_permission_bits`, and the VM's case of `test_a_hosts_file_keeps_its_permission_bits`, are expected failures.
