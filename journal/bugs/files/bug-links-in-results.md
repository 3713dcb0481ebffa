# Links in a results folder made commands change files outside it

**How it showed.** `report`, `collect` and `resume` wrote through symbolic links, and `resume` emptied the folder that
one pointed to.

**Cause.** A results folder was trusted to hold only what simclock had put there.

**Fix.** `resume` and `collect` refuse a link wherever simclock keeps a file or folder of its own, and a study does the
same for its runs and logs. Guests' own files are reached with `O_NOFOLLOW` at every step. A file that is replaced is
written to a new temporary one.

**Tests.** `test_links_in_a_results_folder_reach_nothing_outside_it`, which tries a link at every path of a folder.

**Cost.** `agents/` cannot be a link to another disk. A link that is made while the command runs is not guarded against
everywhere.

**Tries at breaking it.** Links to a file and to a folder at 13 names in a study's folder reached nothing outside it. Hard
links were written through: see bug-hard-links-changed-with-results.md.
