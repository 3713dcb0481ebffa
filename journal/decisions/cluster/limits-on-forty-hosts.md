# Horizons, room and recovery on forty hosts

## The question

Written before a cluster was started. **Do 0.17.0's horizons, its accounts of room and its recoveries hold on 40 real hosts?**
corvid-store must keep its digest through a lost host, a lost rack, pauses, partitions and full disks, and a scenario full of `when` and `after` must have the digest that it has on one core.

One machine cannot answer it. Its hosts are no time apart, share one disk and one page cache, and never lose an unsynced write.
Forty is the size that the brief names, and [the last run of that size](corvid-store-on-forty-hosts.md) met no pause and no full disk.
