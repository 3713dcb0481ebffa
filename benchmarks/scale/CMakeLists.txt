add_executable(pinger pinger.c)
target_compile_definitions(pinger PRIVATE _GNU_SOURCE)
