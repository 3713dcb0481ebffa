simclock_library(cpu LINKS simclock_base)
