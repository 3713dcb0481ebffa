file(GLOB sources CONFIGURE_DEPENDS witness/*.c)
add_executable(witness ${sources})
target_compile_definitions(witness PRIVATE _GNU_SOURCE)
target_link_libraries(witness PRIVATE pthread)

add_library(sync_log MODULE sync_log.c)
target_compile_definitions(sync_log PRIVATE _GNU_SOURCE)
target_link_libraries(sync_log PRIVATE dl)
