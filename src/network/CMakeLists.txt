simclock_library(network LINKS simclock_base)
