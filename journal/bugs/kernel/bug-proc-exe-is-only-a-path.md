# /proc/self/exe named another file after an upgrade

**How it showed.** A server whose file had been replaced started the new program as its helper, and got `ENOENT` once
the file was deleted.

**Cause.** A process kept its program's path, and the link was followed as text. `/proc/PID/cwd` was followed as text
too.

**Fix.** A process holds its program's node. Both links lead straight to their nodes, and their text follows renames and
says `(deleted)`.

**Test.** `conformance.procfs.links_follow_their_files`.

**Failed tries and cost.** None.

**Tries at breaking it.** Renamed, deleted and memfd programs, `/proc/thread-self` and a removed working folder matched
a VM guest. A zombie's `exe` and `cwd` read as empty and led to its own folder in `/proc`; they give `ENOENT`, and the
conformance program checks that. A running program's file can still be opened for writing, where Linux gives `ETXTBSY`.
