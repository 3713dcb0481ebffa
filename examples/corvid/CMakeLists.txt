add_library(corvid_common STATIC common/dial.cpp common/flags.cpp)
target_include_directories(corvid_common PUBLIC .)
# Six hundred copies start at once, and each would otherwise load and relocate the whole C++ library.
target_link_options(corvid_common PUBLIC -static-libstdc++ -static-libgcc -Wl,--gc-sections)

foreach(program client lease-holder repair-client store-client)
  file(GLOB sources CONFIGURE_DEPENDS ${program}/*.cpp)
  add_executable(corvid-${program} ${sources})
  target_link_libraries(corvid-${program} PRIVATE corvid_common)
  simclock_program(corvid-${program} examples/corvid)
  install(TARGETS corvid-${program} DESTINATION share/simclock/examples/corvid/bin)
endforeach()
target_link_libraries(corvid-store-client PRIVATE libnghttp2.a)
