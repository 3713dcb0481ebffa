simclock_library(kernel RECURSE LINKS simclock_devices simclock_machine simclock_rootfs simclock_tcp)

# A shared object for guests, which antithesis/voidstar_image.S embeds.
add_library(voidstar SHARED antithesis/voidstar.c)
target_compile_options(voidstar PRIVATE -fno-stack-protector)
target_link_options(voidstar PRIVATE -nostdlib -s LINKER:--build-id=none)
set(voidstar ${CMAKE_CURRENT_BINARY_DIR}/libvoidstar.so)
set_source_files_properties(antithesis/voidstar_image.S PROPERTIES OBJECT_DEPENDS ${voidstar}
                                                                   COMPILE_DEFINITIONS VOIDSTAR_FILE="${voidstar}")
add_dependencies(simclock_kernel voidstar)
