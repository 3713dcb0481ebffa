# Runs that share hosts' memory and disks

## The problem

Only cores were booked. A second user's run that overfilled the memory failed the first user's sound run too, after seven recoveries, since each run blamed itself.
A study assumed 12 MB a guest and no disk, so five of six runs failed with `does not fit` on a cluster that could run them. It gave each run three hosts for life. Replacing simclock's files stopped a run at its next fault.

## What was built

| Change | Result |
| --- | --- |
| The agent's gauge knows all its runs, and only the one furthest over its booking stops. | On four hosts of 500 MB, the second run fails by name, and the first has no recovery. |
| `--memory` and `--disk` shrink the stock that plans see, and passing them is a shortage like any other. | One path moves guests, gives up a checkpoint or fails, for a real disk and for a limit. |
| A study books by the peaks in `usage.json`, and doubles the room of a run that does not fit. | The six runs complete. |
| A study runs `hosts add` for each host that a run loses. | A run outlasts two losses of its three hosts. |
| An agent holds its worker's file open, and starts workers from that. | A host is lost after an upgrade in place, and the run goes on. |

## The choices

| Question | Chosen | The other way, and why not |
| --- | --- | --- |
| What has a run without `--memory` booked? | What it held when the newest other run came. | A plan's estimate is unknown in the first epoch, which is when a newcomer grows. |
| Does a limit keep others out? | No. | A generous limit would block a host that is nearly idle. |
| Does a study measure one run first? | No. It starts all, and resumes those that do not fit. | Most studies are of small runs, and all other hosts would wait for one. |
| Who adds a host to a study's run? | The study, by the user's own command. | A list of reserves in the coordinator would be a second way to add hosts, with faults of its own to test. |

## Not done

- An agent that restarts has the new build, and cannot serve an old run. It would have to keep the old agent too, and pass connections on to it.
- `--disk` refuses no write, so a run can pass it between two looks.
- A study's lanes get their width before any run is measured, so runs that are far smaller than 12 MB a guest go no wider than before.
- Runs that differ only after a `when` share a warm-up only once a first run has found the instant, and enough runs are left. The warm-up would have to stop by the cue itself. (Later, two runs became enough, the others wait for the first if there is other work, and commands that start late may differ too.)
