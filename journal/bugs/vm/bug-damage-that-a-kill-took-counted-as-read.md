# Damage that a kill had taken counted as read

**Found by** a tester of `corrupt`.

**How it showed.** A `corrupt` event hit a VM's new page, a `kill` took that page, and a later read of the hole made the event count as applied.

**Cause.** The worker went on watching the place.

**Fix.** If a file with unread damage was unsaved at a `kill`, a boot that takes no virtual time recovers the disks and tells which damaged
bytes are now in a hole or past the end. At the power loss, the kernel also forgets damage in blocks whose truncation is undone, since the
old blocks come back.

**Not taken.** Forgetting all damage of an unsaved file would call the event missed for each log that has an unsynced tail. Judging each byte
at the flip has the same fault while a sync is in flight, since ext4 keeps one transaction number for the whole file.

**Test.** `files/test_damage_under_a_kill.py`.

**Cost.** Such a `kill` takes one more boot of wall time, and that VM's digest changes. The VM kernel's recipe changed. An undone
`FALLOC_FL_COLLAPSE_RANGE` forgets all of the file's damage, so the event is then called missed.
