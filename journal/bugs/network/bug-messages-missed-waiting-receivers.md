# A message missed the receiver that waited for it

**Showed as.** `msgsnd` succeeded while a receiver waited, the sender removed the queue, and the receiver got `EIDRM`. A client of a POSIX queue read its own question back.

**Found by:** a tester of programs.

**Cause.** A send only queued the message and woke the receiver.

**Fix.** Waiting calls stand in a `HandoverLine`, and the send gives the message to the first that wants it. A POSIX receive gives its room to a waiting sender in the same way.

**Test.** `conformance/process/messages_go_to_waiters.c`, which Linux runs too.

**Failed tries and cost.** None.
