# Damage came back unwatched

**Found by** a tester of disks' faults.

**How it showed.** A `corrupt` event stayed missed if its bytes were overwritten, a `kill` undid that, and a program read them.

**Cause.** An overwrite forgot the damage at once.

**Fix.** `CorruptionNotes` keeps overwritten damage aside, with a sum of its sector as the flip left it. After a power loss, damage whose sector has that sum again is watched again. One byte would not do: a random overwrite leaves one of 40 damaged bytes as it was in one run of seven.

**Test.** The last two in `files/test_damage_under_a_kill.py`.

**Cost.** A VM with overwritten damage boots once more at its next `kill`, in wall time only, and its digest changes. If the rest of the sector was changed and saved between the flip and the overwrite, the event stays missed, which is the safe side.
