# A running program's file could be opened for writing

**How it showed.** `cp new server` succeeded while `server` ran, where Linux gives `ETXTBSY`. A file that was still open for
writing could be run, too.

**Cause.** Nothing recorded either use.

**Fix.** A file hands out claims, to write or to run, and refuses one kind while any of the other lasts. A descriptor and the
mappings made from it keep the first. The program's own mappings keep the second, so it follows `fork`, `exec` and exit. A script
and the dynamic loader are only checked. As on Linux, the descriptor from `memfd_create` has no claim.

**Test.** `conformance.process.busy_text`.

**Cost.** A script that overwrites a running program now fails, as on Linux. A program that unmaps all of its own file loses its claim.

**Tries at breaking.** One file was overwritten at once after it had exited, been killed, run another program in its place, and failed to
start, twelve times over under each CPU model. No claim outlasted its use.
