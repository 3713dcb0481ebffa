# A `corrupt` event froze a VM's programs

**Found by** a tester of guests' files.

**How it showed.** One flip in a mounted file of 128 MiB stopped every program for 1 s, and came 1 s late.

**Cause.** Init copies a file of the host's to the disk before it flips a bit there. That went at the disk's speed, while programs were
held for init's order.

**Fix.** While init carries out the event, its requests are answered at once, outside the disk's queue and figures. So are the journal's,
while programs are held. Init may still have to wait for a request that the disk had before, such as a slow commit. Programs are then let
go after 1 ms, and the flip is listed at the instant when it came.

**First try.** The flip in 128 MiB still came 0.36 s late, since Linux throttled init as a writer of dirty pages. Init now writes its own
pages back as it copies.

**Not taken.** The worker could flip the bytes that it serves, with no copy. But pages of programs are shared between VMs, and the results
and a new image would each have to learn of such flips.

**Test.** `files/test_corruption.py`: `test_corrupting_a_large_mounted_file_stops_no_program`.

**Cost.** The digests of VMs with a `corrupt` event change.
