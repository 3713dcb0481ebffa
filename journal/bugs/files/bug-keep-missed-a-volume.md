# A pattern of keep missed a volume

**How it showed.** `keep: [out/history]` copied nothing if `out` was a volume, so a checker that read all the histories that it found passed.

**Found by:** a tester of connectors (model-run).

**Cause.** The pattern was matched only against the name in the results, which begins with `simclock-volume.NAME/`.

**Fix.** As the scenario is read, each pattern gets a twin for every volume or second place in the working folder that it can reach. So the results of earlier releases keep their choice of files.

**Tests.** `test_drawn_layouts.py`.

**Cost.** The run's description lists the twins too.
