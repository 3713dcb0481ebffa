# corvid-store on forty hosts

## The questions

Written before a cluster was started. **Where does the time of corvid-store go on 40 real hosts of two cores, now that guests move while the rest run, and what does a lost host or rack cost there?**
0.15.0 took 480 s against a limit of 42. One machine cannot answer it: its hosts are equally fast, no time apart, and share one disk. The size is the one that the target names.

**Does corvid-wan on eight real hosts, of which one is three times slower, come within 1.3 times of what their capacity allows?** [The last try](the-balancer-on-real-hosts.md) missed that.
