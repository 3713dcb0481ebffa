# A run or a command waited for minutes

**No progress under early faults.** With a host killed every 3 s from the start, the clock stood for 87 s. The first checkpoint came after 1 s only if the epoch had restored one, and otherwise after 4 s. It now
does in every epoch but a run's first. Test: `Schedules.ARunGetsOnThoughAHostFailsEveryFewSecondsFromItsStart`.

**An interrupt waited in silence,** for over 9 minutes with a guest that computed for free. Only the wait for workers to hold had a limit, and not the wait for them to reach the checkpoint's instant. That gets 15 s, and the progress
line says what is going on. Writing has no limit, since it takes as long as the guests are large. Not taken: never waiting, which costs a run with `cpu: measured` all that it did since its last checkpoint.
Test: `Schedules.AnInterruptDoesNotWaitForGuestsThatAreSlowToReachTheCheckpoint`.

**A mount that hung in mid-copy** held the command for ever. One look at the file had a limit, and the copying none. All of it is now on a thread that can be left behind, so the look went.
Test: `test_a_run_ends_although_the_mount_of_a_sent_file_hangs`.

**A host's third return** is in [its own entry](bug-a-failing-host-kept-the-run-at-its-start.md).
