# A damaged file outlived its image

**Found by** a tester of upgrades.

**How it showed.** A file of the image that only a `corrupt` event had hit stayed, old and damaged, under a new `image`, in both kinds of guest.

**Cause.** A file is the guest's own if a program's bytes were saved to it, or if its bytes differ from the image's. A flip made them differ, and
in a process guest it also counted as saved bytes.

**Fix.** `CorruptionNotes` keeps each flipped byte's place, and both kinds' comparisons overlook those bytes. A new `run` alone lays the same
image under the guest again, so the damage is overlooked only in a guest that ever gets another image.

**Not taken.** Skipping the comparison for a damaged file would lose a truncation or a hole. The first guess was that the VM kernel's
write-back hook had to change, but a flip makes no page dirty and never reaches it.

**Test.** `events/test_damaged_image.py`.

**Cost.** The worker keeps about 64 bytes for each flip.
