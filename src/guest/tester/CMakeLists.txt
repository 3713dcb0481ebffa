# It runs inside guests, whatever their images hold.
add_executable(simclock-tester main.cpp conductor.cpp follower.cpp lines.cpp)
target_link_libraries(simclock-tester PRIVATE simclock_base)
target_link_options(simclock-tester PRIVATE -static -s -Wl,--gc-sections)
simclock_program(simclock-tester bin)
