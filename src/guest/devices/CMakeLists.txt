simclock_library(devices LINKS simclock_guest)
