# A history lay among programs

**Found by** a tester of studies.

**How it showed.** A check passed when a client wrote `/etc/h` or `/tmp/bin/h`, and left only a link to it.

**Cause.** Links were excused by the names of their targets' folders.

**Fix.** As it hands back its files, a guest follows each link that may lead out. It sets the sticky bit in the link's recorded mode if it has changed what lies there, and such a link is never excused. The names still count, since a link to nothing in `/tmp` may be all that a reboot has left. A note was not possible, since the records of output have ended by then, and a warning would not outlive the summary.

**Test.** `test_a_link_among_programs_does_harm_only_if_the_guest_has_written_there`.

**Cost.** The digest changes if a guest leaves such a link. A link to a program that the guest has installed itself, outside its working folder, now needs a `keep`.
