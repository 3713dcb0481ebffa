add_executable(chatter-worker chatter/chatter_worker.cpp)
target_link_libraries(chatter-worker PRIVATE simclock_engine simclock_machine)

simclock_unit_tests(engine LINKS simclock_cluster)
target_compile_definitions(engine_tests PRIVATE CHATTER_WORKER="$<TARGET_FILE:chatter-worker>")
add_dependencies(engine_tests chatter-worker)
