find_library(LZ4_ARCHIVE liblz4.a REQUIRED)
simclock_library(blocks LINKS simclock_base ${LZ4_ARCHIVE})
