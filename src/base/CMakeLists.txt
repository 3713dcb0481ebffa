# Guests' arenas point into the worker's code, so what it uses is header-only or an archive.
find_library(ZSTD_ARCHIVE libzstd.a REQUIRED)
simclock_library(base LINKS ${ZSTD_ARCHIVE})
set_source_files_properties(hash_avx2.cpp PROPERTIES COMPILE_OPTIONS -mavx2)
target_compile_definitions(simclock_base PUBLIC FMT_HEADER_ONLY XXH_INLINE_ALL)
