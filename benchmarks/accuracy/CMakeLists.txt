add_executable(flow flow.cpp)
target_link_libraries(flow PRIVATE simclock_base)
set_target_properties(flow PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/benchmarks)
