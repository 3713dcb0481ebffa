# The engine's own sources once more, with a call for each atomic access. At any of those, another thread may go first.
file(GLOB stepped CONFIGURE_DEPENDS ${PROJECT_SOURCE_DIR}/src/engine/sync/*.cpp)
add_library(stepped_engine OBJECT ${stepped} ${PROJECT_SOURCE_DIR}/src/engine/host/relay_thread.cpp
  ${PROJECT_SOURCE_DIR}/src/engine/worker/worker.cpp)
target_link_libraries(stepped_engine PUBLIC simclock_engine)
target_compile_options(stepped_engine PRIVATE -fno-inline-atomics)
# clang-tidy does not know that option, and has seen these files already.
set_target_properties(stepped_engine PROPERTIES EXPORT_COMPILE_COMMANDS OFF)
simclock_compile_in_units(stepped_engine)

simclock_unit_tests(horizons LINKS stepped_engine simclock_cluster)
# The first option lets those take the place of the product's. The rest lead to system.cpp.
target_link_options(horizons_tests PRIVATE LINKER:--allow-multiple-definition
  LINKER:--wrap=syscall,--wrap=sched_yield,--wrap=usleep,--wrap=sched_setaffinity
  LINKER:--wrap=epoll_ctl,--wrap=epoll_wait,--wrap=eventfd_write)
