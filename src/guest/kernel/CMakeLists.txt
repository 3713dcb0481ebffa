simclock_library(kernel RECURSE LINKS simclock_devices simclock_machine simclock_rootfs simclock_tcp)
# The names of the system calls, from Linux's own header.
find_file(SYSCALL_NUMBERS asm/unistd_64.h REQUIRED)
file(STRINGS ${SYSCALL_NUMBERS} names REGEX "^#define __NR_")
list(TRANSFORM names REPLACE "#define __NR_([a-z0-9_]+) ([0-9]+)" "{\\2, \"\\1\"},")
list(JOIN names "\n" names)
file(CONFIGURE OUTPUT generated/syscall_names.inc CONTENT "${names}\n")
target_include_directories(simclock_kernel PRIVATE ${CMAKE_CURRENT_BINARY_DIR}/generated)

# A shared object for guests, which antithesis/voidstar_image.S embeds.
add_library(voidstar SHARED antithesis/voidstar.c)
target_compile_options(voidstar PRIVATE -fno-stack-protector)
target_link_options(voidstar PRIVATE -nostdlib -s LINKER:--build-id=none)
set(voidstar ${CMAKE_CURRENT_BINARY_DIR}/libvoidstar.so)
set_source_files_properties(antithesis/voidstar_image.S PROPERTIES OBJECT_DEPENDS ${voidstar}
                                                                   COMPILE_DEFINITIONS VOIDSTAR_FILE="${voidstar}")
add_dependencies(simclock_kernel voidstar)
