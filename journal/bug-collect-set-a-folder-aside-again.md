# Each `collect` set a guest's folder aside once more

**How it showed.** A Shadow guest made a folder called `eth0.pcap`. Each `collect` added a copy of it to `hosts/NAME`: `eth0.pcap~3`, `eth0.pcap~4` and so on.

**Found by:** a review of [the fix that sets such folders aside](bug-ended-before-the-results-were-whole.md), model-run.

**Cause.** The guest's folder was first laid out under its own name, and then moved to the first free one to make room for the capture. So was one with the name of its output.

**Fix.** Such a folder goes straight to the first `NAME~N` that the guest's own files lack, which is the same each time.

**Tests.** `test_collect_sets_a_guests_folder_aside_only_once`.

**Failed tries and cost.** None failed. Copies that were already made stay.
