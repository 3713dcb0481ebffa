# The static worker reads packed images with this. Only the coordinator links import/, which makes them.
simclock_library(rootfs LINKS simclock_base)
add_subdirectory(import)
