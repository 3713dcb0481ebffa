# Ten times the lab, and a large store, on real hosts

## The questions

Written before any cluster was started.

1. **Does the speed hold when the work and the hosts both grow tenfold?** One cell of corvid-wan fills our 32 cores, so ten cells at full load
   say nothing here. The smallest cluster that answers it has 80 hosts of four cores and a coordinator; one cell runs on eight of the same hosts.
   The same cluster shows whether ten cells keep their digest through a lost host.
2. **How many OSDs of corvid-ceph, with 256 MB each, do 40 hosts hold, and does the run keep its digest through faults?** Six hundred hold 150 GB,
   and this machine has 40 GB of disk free. It needs 40 hosts, which can be half of the first cluster.
