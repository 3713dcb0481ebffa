simclock_unit_tests(net LINKS simclock_kernel resolv)

# The conformance programs with two sides run once more, in two guests with a 500 ms round trip between them.
file(GLOB programs CONFIGURE_DEPENDS ${PROJECT_SOURCE_DIR}/tests/conformance/peers/*.c)
foreach(source ${programs})
  get_filename_component(behaviour ${source} NAME_WE)
  set(program $<TARGET_FILE:conformance.peers.${behaviour}>)
  add_test(NAME conformance.peers.${behaviour}.two_guests
           COMMAND run-guests --variations --latency-us 250000 -- ${program} server guest0 --- ${program} client guest0)
  set_tests_properties(conformance.peers.${behaviour}.two_guests PROPERTIES TIMEOUT 300)
endforeach()
