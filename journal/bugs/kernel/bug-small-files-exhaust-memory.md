# Small files exhausted memory instead of being refused

**How it showed.** Files of 3 KB to 1 MB ended in `std::bad_alloc`, and `check` of 40,000 guests on one router took over 8
GB.

**Cause.** Each limit covered one kind of thing, and templates, aliases and counts multiply. The planner listed every pair
of a router's guests.

**Fix.** One budget of 2 GB counts what is read and copied. GML is sized before igraph reads it. A router's uplinks share
one list of its ports.

**Test.** `SmallFiles.ThatMultiplyAreRefused` and `test_many_guests_on_one_router_are_planned_in_little_memory`.

**Cost.** About 1.5 million `set` events fill the budget. Planning one router's guests still takes time by the square of
their number.

**Tries at breaking it.** Of thirteen more files that multiply routers, links, events, picks, metrics, files, processes and
members, one ended in `std::bad_alloc`: 54 KB that gave 50,000 VMs 5,000 `sysctl` settings each. Those now count too, and
`SmallFiles.ThatMultiplyAreRefused` has such a file. The others took at most 2.8 GB.
