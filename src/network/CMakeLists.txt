simclock_library(network RECURSE LINKS simclock_events)
