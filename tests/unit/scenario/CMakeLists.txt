simclock_unit_tests(scenario LINKS simclock_scenario simclock_events)
target_compile_definitions(scenario_tests PRIVATE SIMCLOCK_SOURCE_DIR="${PROJECT_SOURCE_DIR}")
target_include_directories(scenario_tests PRIVATE ${PROJECT_SOURCE_DIR}/examples/corvid)
