# Damage that nobody read counted as applied

**Found by** a tester of verdicts.

**How it showed.** A store with no checksums passed a test of corruption, with no warning, since it never read the file again.

**Cause.** The event's outcome was noted when the bits were flipped.

**Fix.** `CorruptionNotes` keeps the damaged bytes of each event, for both kinds of guest and from boot to boot. The first read of one is
noted in the records, and an event with no such note is missed. A byte that is overwritten, cut off or punched out is forgotten. A page
with unread damage is taken out of every mapping, and is left out when a fault maps its neighbours, so its next use is seen. A VM's kernel
tells the worker of reads and writes only while some damage is unread.

Records of earlier releases have no note of damage, and are read as before.

**Not taken.** To watch the disk's requests would have needed no change to the VM's kernel. But read-ahead fetches pages that no program
uses, and a cached page is read with no request.

**Where it errs.** If a power loss undoes an overwrite and brings the damage back, the event stays missed even if a program then reads
it. That is the safe side.

**Test.** `files/test_corruption.py`: `test_damage_is_missed_unless_a_program_reads_it` and `test_damage_is_met_in_a_later_boot`.

**Cost.** The digests of runs with a `corrupt` event change. Other files pay one test of a flag for each read and write.
