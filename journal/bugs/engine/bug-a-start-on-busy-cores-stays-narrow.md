# A run that starts on busy cores stays narrow

**Still open.** A developer who timed corvid-repair found it.

## How it showed
The full size was started with `--hosts 2` on 24 cores, at an instant when tests were using most of them. It got three workers on each host. After 25 minutes it had reached 25.4 virtual seconds, at a slowdown of about 250 in the load, where 28 workers have 41.
Four fifths of the machine were idle by then, and it had made no move. Started again on the idle machine, it got 28 workers.

We had expected a raised priority to protect the run. But the plan counts idle cores, whatever the priority.

## Cause
By reading: `PlanSource` offers only the cores that are idle at the start, and `LoadMeter` counts idle cores again only for a host that has all the guests. Whether 0.15.0 does the same was not tried.

## Fix
None was tried, and it has no test. It costs only speed. The count should cover hosts that share a memory.
