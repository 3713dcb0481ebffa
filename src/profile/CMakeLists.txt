simclock_library(profile LINKS simclock_cluster dw elf iberty)
