add_executable(replay-records replay_records.cpp)
target_link_libraries(replay-records PRIVATE simclock_record_analysis)
set_target_properties(replay-records PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/bin)
