# A scenario's files lose their permission bits

Mended in 0.7.0, except for the host's own files in a VM: see [the results' privacy](../records/bug-results-were-open-to-other-users.md) and [images](../../decisions/scenario/packing-images.md).

**How it shows.** A key of mode 0600 in `files` arrives as 0644, in both kinds of guest, and `ssh-keygen` calls it too open. A VM also shows made-up bits for the host's files and folders.

**Found by:** a tester of guests (model-run).

**Cause.** A bundle says only whether a file may be run. A VM offers to everyone what the host's owner may do, since the host has the last word on who may read.

**A fix was tried and dropped.** Two more kinds of bundle entry marked the small files that only their owner may use, so the layout of `setup` stayed as it was. A process guest then saw the key as 0600,
and `ssh-keygen` took it. But a scenario that works with 0.5.0 failed: made under umask 077, it copies its `app.conf` to `/etc` as root, where another user reads it. The copy inherits the bits,
so that user got "Permission denied". That file and a key look alike on the host, so no rule about bits serves both; the scenario would have to say which files are private.
A VM still saw 0644. It would need a way to let every user read what it shows as closed, which was not tried.

The manual says what a guest sees, and `chmod` in the guest serves for a key.

**Tests.** `test_a_scenarios_file_keeps_its_permission_bits`, and the VM's case of `test_a_hosts_file_keeps_its_permission_bits`, are expected failures.
