# A child process was started without its descriptors

**How it showed.** At the limit on descriptors, `start_child` ran the program with some of them missing, or with the parent's in their place.

**Found by:** reading the code, while mending [a study that ran out of descriptors](../study/bug-small-faults-of-studies-and-diff.md), model-run.

**Cause.** The child ignored a failure to duplicate one.

**Fix.** It leaves the error in the memory that it still shares with its parent, which throws it.

**Test.** `ChildProcess.IsNotStartedWithoutItsDescriptors`.
