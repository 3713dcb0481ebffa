add_executable(run-guests pointer_scan.cpp run_guests.cpp testbed.cpp)
target_link_libraries(run-guests PRIVATE simclock_kernel)
set_target_properties(run-guests PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/bin)
simclock_optimise_whole(run-guests)
