# An agent's data was open to every user, and it took a folder that another user owned

**How it showed.** `setup`, records and checkpoints had mode 644, and anyone could make /var/tmp/simclock beforehand.

**Cause.** The folder was made under the umask, and never looked at.

**Fix.** `runs` has mode 700, also if an earlier release made it. The agent refuses a data folder, a link to one or a `runs` that
belongs to another user than itself or root, and a folder that others may write to unless it is sticky. It looks again at
each call, since the folder may have been removed. Local agents only close `runs`: their folder is as safe as the results.

**Tests.** The last two of tests/e2e/test_secrets.py.

**Cost.** Other users cannot read or copy a results folder's `agents/*/runs`. The folders above the data folder are not checked.

**Tries at breaking it.** Another user's link passed as `--data link/.`. With `DATA/runs` a link to another disk, guests could
list and read the runs. Both are refused.

**Still open.** `test_an_agent_refuses_a_folder_that_others_can_move_away`. The same rule for the folders above would also refuse
an agent whose disk is mounted under another user's folder, or that runs in a user namespace where root is not mapped.
