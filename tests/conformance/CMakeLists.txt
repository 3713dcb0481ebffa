# Each <area>/<behaviour>.c exits with 0 if the behaviour is right. It becomes two tests:
#   conformance.<area>.<behaviour>.native   on the host's Linux, the referee
#   conformance.<area>.<behaviour>.guest    as a guest, also with random grants, isolate, no rewriting, and restores
# A line of the file may hold one of these:
#   // guest-options: OPTIONS    for run-guests
#   // link-options: OPTIONS
#   // guest-only: REASON        for what Linux does not promise, or what needs several guests

function(conformance_directive source name result)
  file(STRINGS ${source} value REGEX "^// ${name}: ")
  string(REPLACE "// ${name}: " "" value "${value}")
  separate_arguments(value)
  set(${result} ${value} PARENT_SCOPE)
endfunction()

add_custom_target(conformance DEPENDS run-guests)
file(GLOB sources CONFIGURE_DEPENDS RELATIVE ${CMAKE_CURRENT_SOURCE_DIR} */*.c)
foreach(source ${sources})
  get_filename_component(area ${source} DIRECTORY)
  get_filename_component(behaviour ${source} NAME_WE)
  conformance_directive(${source} guest-options guest_options)
  conformance_directive(${source} link-options link_options)
  conformance_directive(${source} guest-only guest_only)

  set(target conformance.${area}.${behaviour})
  add_executable(${target} ${source})
  add_dependencies(conformance ${target})
  set_target_properties(${target} PROPERTIES OUTPUT_NAME ${behaviour} RUNTIME_OUTPUT_DIRECTORY ${area})
  target_compile_definitions(${target} PRIVATE _GNU_SOURCE=)
  target_include_directories(${target} PRIVATE .)
  target_link_libraries(${target} PRIVATE m ${link_options})

  add_test(NAME ${target}.guest COMMAND run-guests --variations ${guest_options} -- $<TARGET_FILE:${target}>)
  set_tests_properties(${target}.guest PROPERTIES TIMEOUT 300)
  if(NOT guest_only)
    add_test(NAME ${target}.native COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/in-empty-folder $<TARGET_FILE:${target}>)
    set_tests_properties(${target}.native PROPERTIES TIMEOUT 120)
  endif()
endforeach()
