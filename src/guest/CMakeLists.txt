simclock_library(guest LINKS simclock_blocks simclock_events)
simclock_add_subfolders(.)
