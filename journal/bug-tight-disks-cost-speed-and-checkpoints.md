# Tight disks cost more speed and checkpoints than they need

This is open. Neither part changes a result, and no fix has been tried.

**One small disk costs every checkpoint.** A host with 64 MiB of disk, beside two with 4 GiB, gets a guest of 60 MiB. Each checkpoint is dropped with a
warning, so a fault goes back to time 0. A dropped checkpoint is no shortage, and leads to no new plan. With the guests on a large host, checkpoints fit.

**Close guests are parted though they fit.** Two groups of four guests, with 100 MiB of files each, run short on one of four disks of 170 MiB. Each group
would fit on a disk, but one is parted. After any shortage a plan must leave hosts half empty, or be nearly the emptiest, whatever that costs in speed.

**Tests.** `test_one_small_disk_among_large_ones_does_not_cost_every_checkpoint` and
`test_close_guests_that_fit_on_one_disk_stay_together_after_a_shortage`, in `tests/e2e/test_room.py`, are expected to fail.
