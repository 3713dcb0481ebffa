# The storm expected a hint from an `add` that had not returned

**How it showed.** Seed 173 failed with "`collect` lacks what was saved", once further syncs had changed the storm's draws.

**Cause.** A detached run on host0 and host1 lost host1. `hosts add` brought in host2, and was still waiting for host1 when every machine lost power.
host1 came back with an old ledger, and host0 stayed away. `collect` then ran in the first folder, without a cluster file, and nothing that it could reach had heard of host2.

**Why the test was changed.** A folder is promised to know a host once the addition is reported. The records were whole on host2, and a cluster file that names it finds them.
Writing the address into the folder before asking was weighed. It would not help while `attach` holds the folder, and a refused `add` would change the folder.

**Fix.** If an `add` is under way at a trial's power cut, the operator names all hosts in the cluster file. `collect` must still get everything. Other trials rely on the folder as before.
