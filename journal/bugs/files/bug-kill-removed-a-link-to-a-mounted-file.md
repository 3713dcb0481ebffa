# A kill removed a link to a mounted file

**Showed as.** A hard link to a mounted file succeeded. The next boot removed whichever name had last been looked up.

**Found by:** a tester of guests' state.

**Cause.** All mounts on the disk counted as one file system. A boot takes a mount out by its node's last name.

**Fix.** A link or rename into or out of one of the guest's `mounts` fails with `EXDEV`, as between Linux's bind mounts.

**Test.** `test_no_link_leads_out_of_a_mount`, in both kinds of guest.

**Failed tries and cost.** A program that renamed across mounts now has to copy, as in Docker. `mv` does.
