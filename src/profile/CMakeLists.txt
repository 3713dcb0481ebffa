simclock_library(profile LINKS simclock_replay dw elf iberty)
