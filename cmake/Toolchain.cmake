set(CMAKE_CXX_STANDARD 20)
set(CMAKE_CXX_STANDARD_REQUIRED ON)
set(CMAKE_EXPORT_COMPILE_COMMANDS ON)
if(NOT CMAKE_BUILD_TYPE)
  set(CMAKE_BUILD_TYPE Release)
endif()
set(CMAKE_CXX_FLAGS_RELEASE "-O2 -g1")
set(CMAKE_C_FLAGS_RELEASE "-O2 -g1")

# Only .ci/run makes warnings errors, since a newer compiler's warning must not stop a user's build.
add_compile_options(-Wall -Wextra -Wno-missing-field-initializers)
# GCC 12 reports a dangling pointer in every swap of two std::set.
add_compile_options(-Wno-dangling-pointer)
# In a unit, every source file counts as a header, which may not have types of its own.
add_compile_options($<$<COMPILE_LANGUAGE:CXX>:-Wno-subobject-linkage>)
# Hosts must run the same build, so the folder that it was built in may not show in it.
add_compile_options(-ffile-prefix-map=${PROJECT_SOURCE_DIR}=.)

find_program(CCACHE ccache)
if(CCACHE)
  set(CMAKE_CXX_COMPILER_LAUNCHER ${CCACHE})
  set(CMAKE_C_COMPILER_LAUNCHER ${CCACHE})
endif()

# See simclock_compile_in_units. tools/lint turns it off, to see each file alone.
option(SIMCLOCK_UNITS "Compile the files of a folder together" ON)

# See simclock_optimise_whole. Other programs link the plain code in the same objects, which is much quicker.
option(SIMCLOCK_LTO "Optimise the worker as a whole when it is linked" ON)
if(SIMCLOCK_LTO)
  add_compile_options("$<$<STREQUAL:$<TARGET_PROPERTY:TYPE>,STATIC_LIBRARY>:-flto;-ffat-lto-objects>")
  add_link_options("$<IF:$<BOOL:$<TARGET_PROPERTY:OPTIMISED_WHOLE>>,-flto=auto,-fno-lto>"
                   -ffile-prefix-map=${PROJECT_SOURCE_DIR}=.)
endif()
