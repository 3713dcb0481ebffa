# RE2 as archives, since no arena may point into a shared library. Its later versions need dozens of Abseil's too.
find_package(PkgConfig REQUIRED)
pkg_check_modules(RE2 REQUIRED re2)
list(TRANSFORM RE2_LIBRARIES REPLACE "^(re2|absl_.*)$" "lib\\1.a")
add_library(static_re2 INTERFACE)
target_link_libraries(static_re2 INTERFACE "$<LINK_GROUP:RESCAN,${RE2_LIBRARIES}>")
