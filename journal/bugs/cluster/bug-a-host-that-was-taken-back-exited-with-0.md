# A host that was taken back exited with 0

**Showed as:** After SIGTERM, an agent exited with 0 while it was a voter with copies. Once it was wiped, one run had no majority, and another had a log on only one host.

**Found by:** The storm, at seeds 225387 and 291852 of 0.12.0.

**Cause:** The agent had missed its release, and asked the other hosts. Their answers showed the release, but the canvass waited 2 s for a silent host. A coordinator voted the agent in again meanwhile, and the agent then acted on the old answers.

**Fix:** Just before it exits, the agent reads its ledger of each run again. If one has changed since it was judged, the agent judges again.

**Test:** `Departures.AHostThatIsTakenBackWhileItAsksTheOthersIsDrainedAgain`

**Failed tries and cost:** No try failed. Each vote is read once more.
