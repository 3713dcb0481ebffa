# Adds every folder directly under `parent` that has a CMakeLists.txt.
function(simclock_add_subfolders parent)
  file(GLOB lists CONFIGURE_DEPENDS ${CMAKE_CURRENT_SOURCE_DIR}/${parent}/*/CMakeLists.txt)
  foreach(list ${lists})
    get_filename_component(folder ${list} DIRECTORY)
    add_subdirectory(${folder})
  endforeach()
endfunction()

# Compiles the files of one folder together, a dozen or so at a time, since most of a file's cost is in its headers.
# A file's unit follows from its name, so that a new file seldom moves the others. Names must differ within a folder.
function(simclock_compile_in_units target)
  get_target_property(sources ${target} SOURCES)
  list(FILTER sources INCLUDE REGEX "\\.cpp$")
  foreach(source ${sources})
    get_filename_component(source ${source} ABSOLUTE)
    get_filename_component(folder ${source} DIRECTORY)
    get_filename_component(name ${source} NAME)
    file(GLOB siblings ${folder}/*.cpp)
    list(LENGTH siblings count)
    string(MD5 hash ${name})
    string(SUBSTRING ${hash} 0 6 hash)
    math(EXPR unit "0x${hash} % (1 + ${count} / 14)")
    file(RELATIVE_PATH folder ${PROJECT_SOURCE_DIR} ${folder})
    string(MAKE_C_IDENTIFIER ${folder}_${unit} unit)
    set_source_files_properties(${source} PROPERTIES UNITY_GROUP ${unit})
  endforeach()
  set_target_properties(${target} PROPERTIES UNITY_BUILD ${SIMCLOCK_UNITS} UNITY_BUILD_MODE GROUP)
endfunction()

# simclock_library(name [RECURSE] LINKS ...): the sources of this folder, as the static library simclock_<name>.
function(simclock_library name)
  cmake_parse_arguments(ARG "RECURSE" "" "LINKS" ${ARGN})
  if(ARG_RECURSE)
    file(GLOB_RECURSE sources CONFIGURE_DEPENDS *.cpp *.S)
  else()
    file(GLOB sources CONFIGURE_DEPENDS *.cpp *.S)
  endif()
  add_library(simclock_${name} STATIC ${sources})
  simclock_compile_in_units(simclock_${name})
  target_include_directories(simclock_${name} PUBLIC ${PROJECT_SOURCE_DIR}/src)
  target_link_libraries(simclock_${name} PUBLIC ${ARG_LINKS})
endfunction()

# simclock_unit_tests(name LINKS ...): this folder's sources, as one GoogleTest program.
function(simclock_unit_tests name)
  cmake_parse_arguments(ARG "" "" "LINKS" ${ARGN})
  file(GLOB sources CONFIGURE_DEPENDS *.cpp)
  add_executable(${name}_tests ${sources})
  target_include_directories(${name}_tests PRIVATE ${PROJECT_SOURCE_DIR}/tests)
  target_link_libraries(${name}_tests PRIVATE ${ARG_LINKS} GTest::gmock GTest::gtest_main)
  gtest_discover_tests(${name}_tests TEST_PREFIX ${name}. DISCOVERY_MODE PRE_TEST PROPERTIES TIMEOUT 600)
endfunction()

# What ./simclock builds: the product and the examples' programs.
add_custom_target(programs)

# Makes an executable part of `programs`, built into build/<folder>.
function(simclock_program target folder)
  set_target_properties(${target} PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/${folder})
  add_dependencies(programs ${target})
endfunction()

# Optimises an executable that holds guests across its source files. A packet passes through dozens of them.
function(simclock_optimise_whole target)
  set_target_properties(${target} PROPERTIES OPTIMISED_WHOLE ON)
endfunction()
