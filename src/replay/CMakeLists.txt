simclock_library(replay LINKS simclock_cluster)
