add_executable(replay-steps replay_steps.cpp run_log.cpp replay.cpp critical_path.cpp)
target_link_libraries(replay-steps PRIVATE simclock_engine simclock_scenario)
set_target_properties(replay-steps PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/bin)
