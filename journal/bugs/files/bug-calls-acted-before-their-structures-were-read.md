# A call acted before the disk had read its structure

**Showed as.** With its argument in an uncached mapped page and a disk that took 1 s, `utime` set the times at once, and `sendto` sent at once. Only the caller waited.

**Found by:** a review of the known issues.

**Cause.** A copy cannot wait, and only paths and data were read beforehand.

**Fix.** `call_inputs` also reads the structures of about 55 calls, the strings of `execve`, and what the header of `sendmsg` points at.

**Test.** `test_a_call_waits_for_the_disk_to_read_its_structure` and `test_a_datagram_waits_for_the_disk_to_read_its_address`, each beside a VM.

**Failed tries and cost.** Two ways with no table were thought through and not built. Waiting for every pointer would put off calls that only fill theirs in, as `wait4` does.
Failing the first cold copy and repeating the call is unsafe, since `accept` and `recvfrom` read a length after they have taken their connection or datagram.
So the structures of `ioctl`, and those that the requests of AIO and of rings point at, still do not wait. Nor do those of a few calls that change only the caller's own settings.
