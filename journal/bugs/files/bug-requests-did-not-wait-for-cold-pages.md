# An `ioctl`, AIO and rings did not wait for cold pages

**Showed as:** a request whose structure or path lay in an uncached mapped page had its effect a second before a slow disk had read it.

**Found by:** a review of the known issues.

**Cause:** only plain calls' arguments were asked for beforehand.

**Fix:** `io_submit` first asks for its blocks, vectors and bytes, and an `ioctl` for an argument that it reads. `io_uring_enter` prepares its requests once on trial, and waits before it submits any.

**Test:** `test_a_request_waits_for_the_disk_to_read_what_it_points_at`, beside a VM.

**Failed tries and cost:** at first each request of a ring waited by itself. A tester of the fix found that later ones overtook it, so that it lost its timeout or its file.
One call waits for all of its requests' pages before it starts the first.
