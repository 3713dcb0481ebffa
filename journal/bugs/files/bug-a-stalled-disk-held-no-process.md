# A stalled disk held no process

A process that was killed or exited in a hung sync went at once, with its ports and locks. On Linux it stays until the disk answers, so a failover that takes 20 s there took 2 s here.
Deleting or truncating a file under write-back took no time either.

## The cause

`doom` put every thread into `Step::kExit`, and the first to get a core destroyed them all. "Only death ends it" stood for both of Linux's disk sleeps, the killable and the uninterruptible one.

## What was chosen

A wait says whether it defers death. A doomed thread that the disk holds finishes its call, while the others exit one by one. The last thread waits for asynchronous requests before any descriptor closes.
That replaced the list of orphaned AIO contexts. Freeing pages uses `held_until`, which the journal's waits had already.

Parking all the threads until the last could go would have been less code. It was not tried, since their calls would have gone on holding files and places in queues.

## What the VM corrected

`stalled_victims.py` plays 31 calls against 7 endings in both kinds of guest. Reading Linux's source had left these wrong:

- An `exec` was made to wait for all of a ring's requests. Linux waits only for those of the thread that makes the `exec`, and those of its workers.
- A killable wait, such as a cold read, still delays `SIGSTOP`.
- An exit waits in the last close of a deleted file, after it has closed the higher descriptors.
- `/proc/PID/task` lists a main thread that has ended.

A first run had the VM 3 s late in most trials. I suspected the VM's queue, but the test's own reads had changed access times, and ext4's commit of those fell into the stall.

## The file's lock

Of 90 drawn pairs of calls, 16 differed at first. In 4 a cached write or an `fallocate` returned at once, where Linux waits for the file's lock behind a direct transfer, a truncation or a write that reads its page.
The disk now keeps until when each file is locked, and a call that finds it so is held. That needs no queue of waiters, and only ever delays a return.

10 pairs still differ, each by an end 0.5 s later than Linux's. That fits Linux submitting the second call's request only after the first has ended, when the stall is over, but it was not traced.
