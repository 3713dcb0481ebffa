# A wrapper outlived its server

**Found by** a tester of verdicts.

**How it showed.** `sh -c './db; sleep 99'` counted as up after `db` had aborted, so a check passed with no server.

**Cause.** Only the process that the scenario names was followed.

**Fix.** Both kernels tell `Services` of each exec, listen and death in a family. `ServersPrograms` keeps the commands that are down, and the judge applies the rule for `restart` to them. [The decision](../../decisions/verdict/a-servers-children.md) has the options.

**Test.** `verdict/test_wrapped_servers.py`, and the drawn servers in `test_drawn_pairs.py`.

**Cost.** The VM kernel's recipe changed, and it sends one more message for each exec and each death. A program that crashes in a server's script and is never run again leaves checks inconclusive, even if it did not matter.
