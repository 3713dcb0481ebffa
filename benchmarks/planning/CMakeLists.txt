add_executable(time-planning time_planning.cpp forwarding.cpp)
target_link_libraries(time-planning PRIVATE simclock_engine simclock_scenario)
set_target_properties(time-planning PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/bin)
