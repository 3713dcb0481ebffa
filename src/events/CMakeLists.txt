# The worker links it, and RE2's archive spares each worker a library to load.
simclock_library(events LINKS simclock_base static_re2)
