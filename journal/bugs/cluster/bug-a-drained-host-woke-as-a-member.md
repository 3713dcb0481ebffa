# A host that was drained while it hung woke as a member

**Showed as.** It got the only second copy, and `collect` never asked it.

**Found by:** a tester of hosts.

**Cause.** A call that had begun before the drain was taken up after it.

**Fix.** The link looks again whether the host is to be called, on the thread that drains hosts.

**Test.** `Saving.AHostThatIsDrainedWhileItIsCalledStaysOut`.
