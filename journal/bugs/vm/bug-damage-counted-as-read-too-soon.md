# A VM counted damage as read too soon

**Found by** a tester of `corrupt`, with a process guest as the oracle, before the rule was released.

**How it showed.** A `corrupt` event counted as applied after a direct read that failed with `EIO`, or after `MAP_POPULATE` alone. And it
was called missed if a direct write over the damage failed, and a program then read it.

**Cause.** A direct transfer was told to the worker as the call began. Any fault on a page counted as a read, even one that only populates.

**Fix.** The disk's driver tells of a direct transfer as it moves the bytes. Populating passes over a page with unread damage, so that
its first real use still faults.

**Not taken.** Telling at the request's completion would count a read whose bytes had moved before the flip.

**Test.** `files/test_corruption.py`.

**Cost.** The VM kernel's recipe changed. A damaged page of a populated or locked mapping has one more fault.
