# After a restore, packets for a worker's own guests were handled late

**How it showed.** A resumed run had another digest, or failed on every try with "a guest's clock had passed a packet's
arrival".

**Cause.** The outbound stage may lag unless it holds a packet for one of the worker's own guests. That flag was set only
as a packet was sent, and a restore did not rebuild it.

**Fix.** A restore sets it if any outbound packet waits. Each port asserts that its packets come in time order. Of the
other state that a restore rebuilds, a link's present settings were stale too (see bug-background-after-a-restore.md), and
ports were marked as touched, which could move a sample. Picks, foreseen outages, access links and the run's end are
rebuilt rightly.

**Test.** `BackloggedSites.GoOnFromAnyCheckpointAsTheyWouldHave` draws sites, backlogs, background traffic and link events.

**Cost.** Eight bytes for each port, and a compare at each hop.

**Tries at breaking it.** Some 200 drawn scenarios, with slow links, background traffic, link events, windows, pauses and
picks, ran on one core and again on several hosts with a crash; 80 of them were also interrupted and resumed up to twice.
Every digest agreed.
