simclock_library(tcp LINKS simclock_base)
