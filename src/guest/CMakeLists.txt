simclock_library(guest LINKS simclock_events)
simclock_add_subfolders(.)
