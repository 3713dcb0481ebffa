simclock_library(kernel RECURSE LINKS simclock_devices simclock_machine simclock_rootfs simclock_tcp)
# The names of the system calls, from Linux's own header.
find_file(SYSCALL_NUMBERS asm/unistd_64.h REQUIRED)
file(STRINGS ${SYSCALL_NUMBERS} names REGEX "^#define __NR_")
list(TRANSFORM names REPLACE "#define __NR_([a-z0-9_]+) ([0-9]+)" "{\\2, \"\\1\"},")
list(JOIN names "\n" names)
file(CONFIGURE OUTPUT generated/syscall_names.inc CONTENT "${names}\n")
target_include_directories(simclock_kernel PRIVATE ${CMAKE_CURRENT_BINARY_DIR}/generated)
