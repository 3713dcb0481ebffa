# What `cmake --install` copies, and the Debian package that `cpack` makes of it.

set(completion ${CMAKE_CURRENT_BINARY_DIR}/simclock.bash)
add_custom_command(OUTPUT ${completion} COMMAND simclock completion bash > ${completion} DEPENDS simclock)
add_custom_target(completion ALL DEPENDS ${completion})
add_dependencies(programs completion)

# simclock looks for the others beside itself.
install(TARGETS simclock simclock-worker simclock-carrier DESTINATION bin)
install(FILES ${completion} DESTINATION share/bash-completion/completions RENAME simclock)
install(FILES simclock-agent.service DESTINATION lib/systemd/system)
install(FILES scenario.schema.json DESTINATION share/simclock)
install(
  DIRECTORY ../examples/
  DESTINATION share/simclock/examples
  USE_SOURCE_PERMISSIONS
  PATTERN bin EXCLUDE
  PATTERN *.tar EXCLUDE
  PATTERN CMakeLists.txt EXCLUDE)
install(DIRECTORY ../docs ../journal DESTINATION share/doc/simclock)
install(FILES ../README.md ../CHANGELOG.md DESTINATION share/doc/simclock)
install(FILES ../LICENSE DESTINATION share/doc/simclock RENAME copyright)

set(CPACK_GENERATOR DEB)
set(CPACK_PACKAGE_CONTACT "The simclock project")
set(CPACK_PACKAGE_DESCRIPTION_SUMMARY "network emulator that runs real programs in simulated time")
set(CPACK_PACKAGE_DESCRIPTION
    "simclock runs unmodified Linux programs as guests on a simulated network.
The simulator is the master clock, so a result is the same on any number of
hosts and cores, however fast or slow they are.")
set(CPACK_STRIP_FILES ON)
set(CPACK_DEBIAN_FILE_NAME DEB-DEFAULT)
set(CPACK_DEBIAN_PACKAGE_SECTION net)
set(CPACK_DEBIAN_PACKAGE_SHLIBDEPS ON)
set(CPACK_DEBIAN_PACKAGE_SUGGESTS "redis-server, redis-tools, etcd-server")
include(CPack)
