# Deputies that killed their agents were tried for ever

**Showed as:** in a seeded schedule, agents that die whenever they coordinate, as for a lack of memory, took over in turn without end. It was not shown on real agents.

**Found by:** a review of the cluster's design (model-run).

**Cause:** tries were counted in memory, and only when a deputy returned.

**Fix:** each try is synced to disk before it begins. A host that has died of one goes to the back of the line, and 16 such deaths without progress fail the run.

**Test:** `Takeovers.EndOnceTooManyHaveKilledTheirAgents`.

**Failed tries and cost:** to count them among the four failed tries would let a few power cuts in a slow stretch end a sound run. A deputy in a process of its own would spare the
agent's other runs, but the seeded schedules could not run it.
