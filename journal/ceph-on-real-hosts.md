# A large store through faults, on real hosts

## The question

Written before the cluster was started. **Does corvid-ceph with 600 OSDs and 150 GB end with the undisturbed digest, through a power loss, a partition and a
destroyed host?** [The first try](ten-times-on-real-hosts.md#ceph) filled some of its disks. This machine has 40 GB of disk free, and the run needs about 560,
which takes 40 hosts and a coordinator. The same hosts make the undisturbed run afterwards.

On one machine, 64 OSDs on eight agents with half-full disks kept the digest of a run on one host, through a crash, a partition and a host lost for good.
Each was a replay of one host's guests, and took 1.0, 5.1 and 1.5 s.
