# Plans did not know guests' sizes, so runs failed with no fault

**How it showed.** The balancer heaped large idle guests on one host, which was then left out, and so on round the cluster. After a loss,
64 guests' files went to one disk. A shortage in the first moments refused the run while five hosts were idle.

**Cause.** The planner had only a total of memory, which it shared out by load. It believed the most room that a host had ever had, and
`resume` forgot even that. Running short counted as a fault of the host.

**Fix.** Agents measure each guest's files, and share their workers' memory among guests by the sizes of their images in the last
checkpoint. A guest that is repeating its past keeps the size that it was seen to reach. The manifest keeps the sizes for `resume`,
which is new in format 4. No plan or move may fill more than 90% of a host's present room if any other does not, or more than half once
the run has run short. A shortage is answered with a new plan, and the host stays a member.

Forked processes and VMs hold memory that an agent does not count. So when memory runs out, the agent kills its workers and sees how much comes back.

**Failed tries.** At first it ended its whole engine and reported at once. Its memory had not come back yet, so the next plan heaped the guests on
the others. And one run in ten, a peer reported the closed link first, and the sound host was left out as cut off. The links now stay open.

**Tests.** `Room.*`, `StockBook.*`, and the tests of files and memory in `tests/e2e/test_room.py`.

**Cost.** Sizes are learnt by running, so guests that grow quickly on too few hosts cost a recovery for each doubling. Before the first
checkpoint, the guests of a host count as equal in memory.

**Tries at breaking it.** One guest of 400 MB was put at three places among eight of 1 MB, on three hosts of which two showed almost no free memory, with no
checkpoint. All completed with the right digest; only one met a shortage. Memory was again short only by a mock. For disks, see
[what tight plans do badly](../cluster/bug-tight-disks-cost-speed-and-checkpoints.md).
