# A slow host at the start led to a plan that was ten times slower

**Found by** a developer, who timed corvid-wan on eight real hosts with one slowed. After the move the slowdown was 5.7 in one run, and 15 to 70 in another, where seven hosts alone give 2.9. No second move came.

**The causes.**

- The plan was made for the load of the first virtual milliseconds, which is a hundred times the later one. Beside that any waiting looks cheap, so it cut through metros and sites.
- A hypervisor then took cores from a host with a split site. Its workers waited for each other's time slices, which no load shows, so every other plan seemed to gain nothing.
- Hosts were compared by their packets alone until the first interval had closed. Two sound hosts were then taken to have a third of their speed, and one plan left them out.

**The fix.** A cluster's plan is made for the load that has lasted half a virtual second, or else for the load that the first plan assumed. The time for which the others waited for a slow host counts as a gain of a plan that empties it or mends its split. Hosts are compared only by counted work.
The tests are `Stragglers.AHostThatIsSlowInABusyStartIsNoReasonToSplitSites`, the three of `CrowdedWorkers`, and `HostSpeeds.AreNotComparedBeforeGuestsWorkHasBeenCounted`.

**Cost.** A host that has its cores but does less with them is found only after the first 100 ms of virtual time.
