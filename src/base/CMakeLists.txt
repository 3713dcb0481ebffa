# The worker is linked statically, so everything that it uses is header-only or an archive.
simclock_library(base LINKS libzstd.a)
target_compile_definitions(simclock_base PUBLIC FMT_HEADER_ONLY XXH_INLINE_ALL)
