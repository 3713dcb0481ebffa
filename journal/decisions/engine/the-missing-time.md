# The missing time of a store on real hosts

## The question

Written before the cluster was started. A replay of logged steps explained only 400 of the 2,762 s that [600 OSDs on 40 hosts](../cluster/ceph-on-real-hosts.md) took. **What does the clock wait for when corvid-ceph's 64 OSDs
are spread over eight real hosts?** One machine cannot show it: its hosts have one speed, one disk and no tunnels, and this kernel cannot delay packets. Eight hosts of four cores and a coordinator are the size that the targets name.
They also give 0.14.0's figures for the mesh of 128 nodes.

## The second question

Written before the second cluster. **What do promises between hosts and copies of the shared ports gain on real hosts, and does the new balancer leave a real host that is three times slower?**
Both depend on hosts with their own cores and a real network's tail. The size is the same.
