# It runs inside guests, whatever their images hold.
add_executable(simclock-carrier main.cpp tree_stream.cpp)
target_link_libraries(simclock-carrier PRIVATE simclock_base)
target_link_options(simclock-carrier PRIVATE -static -s -Wl,--gc-sections)
simclock_program(simclock-carrier bin)
