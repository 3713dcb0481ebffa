add_executable(machine-workloads workloads.c)
set_target_properties(machine-workloads PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/bin)
add_dependencies(machine-workloads run-guests)
