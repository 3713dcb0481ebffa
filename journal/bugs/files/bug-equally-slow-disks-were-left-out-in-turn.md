# Hosts whose disks were all equally slow were left out in turn

**How it showed.** In a seeded schedule whose four disks each took over a timeout to sync, hosts were left out seven times, at the cost of four recoveries.
The modelled hosts had shown none, since each of their commits is one sync, which all begin together.

**Cause.** A stalled host was compared with how long the others' present syncs had lasted. A real commit is several syncs, and one that has just begun looks sound.

**Fix.** It is compared with their longest recent stalls. Each is remembered for four times its length.

**Test.** `Disks.SlowOnesCostAFewRecoveriesAtMost`.

**Cost.** A disk that hangs just after most others were slow is waited for until it has stood still twice as long as they did.
