# An agent's data was open to every user, and it took a folder that another user owned

**How it showed.** `setup`, records and checkpoints had mode 644, and anyone could make /var/tmp/simclock beforehand.

**Cause.** The folder was made under the umask, and never looked at.

**Fix.** `runs` has mode 700, also if an earlier release made it. The agent refuses a data folder, a link to one or a `runs` that
belongs to another user than itself or root, and a folder that others may write to unless it is sticky. It looks again at
each call, since the folder may have been removed. Local agents only close `runs`: their folder is as safe as the results.

**Tests.** `test_runs_are_closed_to_other_users` and `test_an_agent_refuses_a_folder_that_others_control`.

**Cost.** Other users cannot read or copy a results folder's `agents/*/runs`.

**Tries at breaking it.** Another user's link passed as `--data link/.`. With `DATA/runs` a link to another disk, guests could
list and read the runs. Both are refused.

**The folders above.** Whoever could write to one could still move the data away. The same rule now holds for every folder and link
on the way, and those that the agent makes have mode 755 at most. An owner that the agent's user namespace does not map passes, since
root looks the same there. An agent below another user's folder, as root's in a home folder, is now refused.
`test_an_agent_refuses_a_folder_that_others_can_move_away` and the test after it show this.

**Tries at breaking:** by a review of the check of the folders above, model-run. A folder whose access list lets another user write shows only
as writable by its group, and passed. The list is now read: `test_an_agent_refuses_a_folder_whose_access_list`.

A second review put results below a folder whose access list lets a group write. `run` and `collect` with local agents still work there.
