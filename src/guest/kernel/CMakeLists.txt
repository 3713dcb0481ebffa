simclock_library(kernel RECURSE LINKS simclock_guest simclock_machine simclock_tcp)
# Every byte of a guest's files is hashed, and a worker has checked for AVX2 before it starts a guest.
set_source_files_properties(files/storage/block_sums.cpp PROPERTIES COMPILE_OPTIONS -mavx2)

# The names of the system calls, from Linux's own header.
find_file(SYSCALL_NUMBERS asm/unistd_64.h REQUIRED)
file(STRINGS ${SYSCALL_NUMBERS} names REGEX "^#define __NR_")
list(TRANSFORM names REPLACE "#define __NR_([a-z0-9_]+) ([0-9]+)" "{\\2, \"\\1\"},")
list(JOIN names "\n" names)
file(CONFIGURE OUTPUT generated/syscall_names.inc CONTENT "${names}\n")
target_include_directories(simclock_kernel PRIVATE ${CMAKE_CURRENT_BINARY_DIR}/generated)
