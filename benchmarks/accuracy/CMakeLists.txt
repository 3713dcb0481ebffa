add_executable(flow flow.cpp)
target_link_libraries(flow PRIVATE simclock_base)
add_executable(loops loops.c)
set_target_properties(flow loops PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/benchmarks)
