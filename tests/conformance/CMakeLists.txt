# Each <area>/<behaviour>.c, .go, .java or .js exits with 0 if the behaviour is right. It becomes these tests:
#   conformance.<area>.<behaviour>.native       on the host's Linux, the referee
#   conformance.<area>.<behaviour>.guest        as a guest, also with random grants, isolate, restores and so on
#   conformance.<area>.<behaviour>.free_guest   the same with `cpu: free`, unless its options choose a model
# A line of the file may hold one of these:
#   // guest-options: OPTIONS    for run-guests
#   // also-on-cores: N          adds a test, .cores_guest, with that many cores
#   // link-options: OPTIONS
#   // beside: COMMAND           runs in guest0, which makes the program's guest guest1
#   // native-wrapper: SCRIPT    from this folder, to run it on Linux
#   // guest-wrapper: SCRIPT     from this folder, to run run-guests
#   // guest-only: REASON        for what Linux does not promise, or what needs several guests

function(conformance_directive source name result)
  # The formatter joins a directive to a comment above it, and a program that is not for the host would then run there.
  file(STRINGS ${source} swallowed REGEX "^//.+ ${name}: ")
  if(swallowed)
    message(FATAL_ERROR "${source}: `${name}:` has to begin its line")
  endif()
  file(STRINGS ${source} value REGEX "^// ${name}: ")
  string(REPLACE "// ${name}: " "" value "${value}")
  separate_arguments(value)
  set(${result} ${value} PARENT_SCOPE)
endfunction()

# Each of these defines a target that makes one executable file.
function(build_c target source output)
  conformance_directive(${source} link-options link_options)
  add_executable(${target} ${source})
  cmake_path(GET output PARENT_PATH folder)
  cmake_path(GET output FILENAME name)
  set_target_properties(${target} PROPERTIES OUTPUT_NAME ${name} RUNTIME_OUTPUT_DIRECTORY ${folder})
  target_compile_definitions(${target} PRIVATE _GNU_SOURCE=)
  target_include_directories(${target} PRIVATE .)
  target_link_libraries(${target} PRIVATE m ${link_options})
endfunction()

function(build_with target source output)
  add_custom_command(OUTPUT ${output} COMMAND ${ARGN} DEPENDS ${source} VERBATIM)
  add_custom_target(${target} ALL DEPENDS ${output})
endfunction()

function(build_go target source output)
  build_with(${ARGV} env CGO_ENABLED=0 GOCACHE=${CMAKE_CURRENT_BINARY_DIR}/go-cache go build -o ${output} ${source})
endfunction()

function(build_java target source output)
  build_with(${ARGV} ${CMAKE_CURRENT_SOURCE_DIR}/make-java-program ${source} ${output})
endfunction()

function(build_js target source output)
  build_with(${ARGV} cp ${source} ${output})
endfunction()

add_custom_target(conformance DEPENDS run-guests)
file(GLOB sources CONFIGURE_DEPENDS */*.c */*.go */*.java */*.js)
foreach(source ${sources})
  string(REGEX MATCH "([^/]+)/([^/]+)\\.([a-z]+)$" _ ${source})
  set(target conformance.${CMAKE_MATCH_1}.${CMAKE_MATCH_2})
  set(program ${CMAKE_CURRENT_BINARY_DIR}/${CMAKE_MATCH_1}/${CMAKE_MATCH_2})
  cmake_language(CALL build_${CMAKE_MATCH_3} ${target} ${source} ${program})
  add_dependencies(conformance ${target})

  foreach(name guest-options also-on-cores beside native-wrapper guest-wrapper guest-only)
    string(REPLACE - _ variable ${name})
    conformance_directive(${source} ${name} ${variable})
  endforeach()
  list(TRANSFORM native_wrapper PREPEND ${CMAKE_CURRENT_SOURCE_DIR}/)
  list(TRANSFORM guest_wrapper PREPEND ${CMAKE_CURRENT_SOURCE_DIR}/)
  if(beside)
    list(APPEND guest_options --servers 1)
    list(APPEND beside ---)
  endif()

  add_test(NAME ${target}.guest
           COMMAND ${guest_wrapper} $<TARGET_FILE:run-guests> --variations ${guest_options} -- ${beside} ${program})
  set_tests_properties(${target}.guest PROPERTIES TIMEOUT 300)
  if(NOT --cpu IN_LIST guest_options)
    add_test(NAME ${target}.free_guest COMMAND ${guest_wrapper} $<TARGET_FILE:run-guests> --variations --cpu free
                                               ${guest_options} -- ${beside} ${program})
    set_tests_properties(${target}.free_guest PROPERTIES TIMEOUT 300)
  endif()
  if(also_on_cores)
    add_test(NAME ${target}.cores_guest
             COMMAND $<TARGET_FILE:run-guests> --variations --cores ${also_on_cores} ${guest_options} -- ${program})
    set_tests_properties(${target}.cores_guest PROPERTIES TIMEOUT 300)
  endif()
  if(NOT guest_only)
    add_test(NAME ${target}.native COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/in-empty-folder ${native_wrapper} ${program})
    set_tests_properties(${target}.native PROPERTIES TIMEOUT 120)
  endif()
endforeach()
