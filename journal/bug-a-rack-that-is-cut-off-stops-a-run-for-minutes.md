# A rack that is cut off stops a run for minutes (open)

**How it shows.** Three neighbouring hosts are cut off from the rest, and the coordinator reaches all. On 20 hosts the run stands for 65 to 105 host timeouts, and on 40 for 200 or more. No result was wrong.

**Found by:** a tester of the cluster under faults (model-run).

**Cause,** by reading. Each epoch finds one cut pair, so others of the rack stay members. To fetch a file, such a host tries every member that has it, for a timeout each, and forgets that for the next file.
Meanwhile the cuts that were found stop being believed.

**Not tried.** Asking a host that did not answer last, reporting a cut once two members are out of reach, and letting cuts age only while the clock runs. There is no test yet.
