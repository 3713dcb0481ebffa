# A guest's name with a final dot does not resolve in a VM

**Open.**

**How it shows.** In a VM, `getaddrinfo("box.")` says that the name is not known. In a process guest it gives the address of the guest `box`. Leaving the dot out avoids it.

**Found by:** a tester, model-run.

**Cause.** A process guest has [a name server](../../decisions/network/guest-sockets.md). A VM has only `/etc/hosts`, where glibc compares names letter by letter, as it does on any Linux.

**Failed try.** A second line in `/etc/hosts` for each guest, with the dot, was built and run. glibc then resolved both forms, and its reverse look-ups and `hostname -f` were as before.
But Go's resolver, which reads the file itself, began to give wrong answers: the address of a guest named `db.lab` twice, and two names for every address. That is worse than a
clear error, so it was dropped. An alias on the same line was not built: Python's `getfqdn` takes the first alias with a dot for the host's name.
A name server in the VM would mend it, and was not tried.

**Test.** `test_a_guests_name_resolves_with_a_final_dot` is expected to fail in a VM.
