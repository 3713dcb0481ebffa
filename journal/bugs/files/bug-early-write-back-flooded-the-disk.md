# Early write-back flooded the disk, and waiting for it returned at once

**How it showed.** Beside `sync_file_range`, a small read waited for seconds, and the writer was never held back.
`SYNC_FILE_RANGE_WAIT_BEFORE` took no time.

**Cause.** Each call put its pages in the device's queue at once, and they then counted as clean.

**Fix.** Started pages stay dirty until the queue is nearly empty. The disk knows them and the writes in flight, and the two
waiting flags wait for those.

**Test.** `test_disk_waits.py`: `test_early_write_back_neither_floods_the_disk_nor_frees_the_writer` and
`test_sync_file_range_waits_for_what_has_been_started`.

**Cost.** None.

**Tries at breaking.** Beside a VM guest: early write-back of 100 MiB of stores through a mapping held the writer for 0.71 s in all
(Linux: 0.84 s), and the longest small read took 8.6 ms (4.0 ms). Truncating started pages left a wait of 3 ms. Starting 1,000
scattered pages and waiting for them took 0.33 s on both. But Linux spends that time in the call that starts them, as its queue
is short. So now that call waits until at most 128 started requests are left: `test_starting_many_scattered_writes_takes_time`.
The first try only submitted the surplus, so a thousand calls of one page each still took no time.

A review of that (model-run) had four threads start writes at random among each other's truncations, holes and syncs. No call hung.
