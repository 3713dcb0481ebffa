# The drill

## The problem

The seeded schedules fake workers, TLS and disks. The only check that drew faults and commands together on real processes was a tester's script, which needed root and loop devices, took up to three minutes a trial, and was never committed.

## The choices

| Question | Chosen | The other way |
| --- | --- | --- |
| Disks | In memory, with ext4 behind `--real-disks` | Only ext4 loses what was not synced, but it needs root. The schedules' disks lose that in every test. |
| How does a run last through its steps? | It is held at a gate, which moves at the wall's pace and whenever a step waits for saving | The script ran 300 to 450 virtual seconds and hoped. Each command then had to be excused if the run had ended first, which also excuses true failures. A trial of three steps now has 48 s, and took 30 to 50 s, or up to three minutes under heavy load. |
| Cuts | Rules in a router's namespace | nftables on a bridge needs more of the kernel. |
| Servers | Redis | etcd meets the same recoveries. |

The script had no refused commands, and never added a drained host to another rack. A tester found bugs in both by reading, so both are drawn now.

## What it cannot see

The script's 80 or so trials met none of 0.9.0's bugs, which need a narrow order of events. The drill shows that ordinary operation holds on real processes. Races are the schedules' job.
