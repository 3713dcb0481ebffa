file(GLOB sources CONFIGURE_DEPENDS client/*.cpp)
add_executable(corvid-client ${sources})
# Six hundred copies start at once, and each would otherwise load and relocate the whole C++ library.
target_link_options(corvid-client PRIVATE -static-libstdc++ -static-libgcc -Wl,--gc-sections)
simclock_program(corvid-client examples/corvid)
