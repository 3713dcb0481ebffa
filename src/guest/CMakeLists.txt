simclock_library(guest LINKS simclock_base)
simclock_add_subfolders(.)
