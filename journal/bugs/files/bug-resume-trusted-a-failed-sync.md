# `resume` trusted what a failed sync had left

**Showed as.** The results' disk failed writes and was mended. `resume` completed the run, but after a remount a tape and some output were damaged.

**Found by:** a tester of file systems.

**Cause.** Linux keeps such pages as clean, and the next sync succeeds. `resume` found them right and left them. A bookmark's sync also swallowed the one report of a failure.

**Fix.** A command that locks a folder [compares it with the disk](../../decisions/files/after-a-failed-sync.md), and writes again what differs. No failed sync of results is passed over.

**Test.** `ResultsDisk.WhatAFailedSyncLeftIsWrittenAgain`.

**Failed tries and cost.** See that entry.
