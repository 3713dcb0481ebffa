# Each `collect` set a guest's folder aside once more

**How it showed.** A Shadow guest made a folder called `eth0.pcap`. Each `collect` added a copy of it to `hosts/NAME`: `eth0.pcap~3`, `eth0.pcap~4` and so on.

**Found by:** a review of [the fix that sets such folders aside](../records/bug-ended-before-the-results-were-whole.md), model-run.

**Cause.** The guest's folder was first laid out under its own name, and then moved to the first free one to make room for the capture. So was one with the name of its output.

**Fix.** Such a folder goes straight to the first `NAME~N` that the guest's own files lack, which is the same each time.

**Tests.** `test_collect_sets_a_guests_folder_aside_only_once`.

**Failed tries and cost.** None failed. Copies that were already made stay.

**Tries at breaking:** by a tester, model-run. The layout stayed the same over two `collect`s, in a copied folder, and after `hosts/NAME` or
`guests/` was removed. The guest had left files, dangling links and a pipe at `NAME~N`, a link or file at the taken name, closed folders (as root),
and a folder at a second process's output. A user's folder in the capture's place was kept, and names of 255 bytes were set aside once. One byte more
[fails the run](../scenario/bug-shadow-output-name-too-long.md), as it did before.
