# Writes kept set-id bits, and two smaller differences

**Showed as.** A plain user's write left mode 6755. A store past a file's end became data when the file grew. A folder that its user may not write could be moved to another.

**Found by:** a tester of programs.

**Cause.** None of the three rules was there.

**Fix.** A change of contents by a plain user drops the bits. A file on the disk has its tail wiped before it grows, as on ext4. A folder that changes its parent must be writable.

**Test.** `test_changes_have_the_side_effects_that_they_have_on_linux`, in both kinds of guest.

**Failed tries and cost.** None.
