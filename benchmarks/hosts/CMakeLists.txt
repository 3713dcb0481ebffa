add_executable(keep-step keep_step.cpp)
target_link_libraries(keep-step PRIVATE simclock_cluster)
set_target_properties(keep-step PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/bin)

add_executable(chatter chatter.c)
target_compile_definitions(chatter PRIVATE _DEFAULT_SOURCE)

add_executable(delay-line delay_line.cpp)
set_target_properties(delay-line PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/bin)
