set(CMAKE_CXX_STANDARD 20)
set(CMAKE_CXX_STANDARD_REQUIRED ON)
set(CMAKE_EXPORT_COMPILE_COMMANDS ON)
if(NOT CMAKE_BUILD_TYPE)
  set(CMAKE_BUILD_TYPE Release)
endif()
set(CMAKE_CXX_FLAGS_RELEASE "-O2 -g1")
set(CMAKE_C_FLAGS_RELEASE "-O2 -g1")

add_compile_options(-Wall -Wextra -Werror -Wno-missing-field-initializers)
# Hosts must run the same build, so the folder that it was built in may not show in it.
add_compile_options(-ffile-prefix-map=${PROJECT_SOURCE_DIR}=.)

find_program(CCACHE ccache)
if(CCACHE)
  set(CMAKE_CXX_COMPILER_LAUNCHER ${CCACHE})
  set(CMAKE_C_COMPILER_LAUNCHER ${CCACHE})
endif()

# See simclock_optimise_whole. Other programs link the plain code in the same objects, which is much quicker.
option(SIMCLOCK_LTO "Optimise the worker as a whole when it is linked" ON)
if(SIMCLOCK_LTO)
  add_compile_options("$<$<STREQUAL:$<TARGET_PROPERTY:TYPE>,STATIC_LIBRARY>:-flto;-ffat-lto-objects>")
  add_link_options("$<IF:$<BOOL:$<TARGET_PROPERTY:OPTIMISED_WHOLE>>,-flto=auto,-fno-lto>"
                   -ffile-prefix-map=${PROJECT_SOURCE_DIR}=.)
endif()
