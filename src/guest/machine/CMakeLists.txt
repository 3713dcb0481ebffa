# The vDSO is a shared object of its own, which vdso/image.S embeds. Its source ends in .sx to keep it out of the library.
set(vdso ${CMAKE_CURRENT_BINARY_DIR}/vdso.so)
add_custom_command(
  OUTPUT ${vdso}
  COMMAND ${CMAKE_C_COMPILER} -shared -nostdlib -s -Wl,-T,vdso.lds,-soname,linux-vdso.so.1,--hash-style=both
          -Wl,--build-id=none,--eh-frame-hdr,-z,noexecstack vdso.sx -o ${vdso}
  WORKING_DIRECTORY ${CMAKE_CURRENT_SOURCE_DIR}/vdso
  DEPENDS vdso/vdso.sx vdso/vdso.lds)
set_source_files_properties(vdso/image.S PROPERTIES OBJECT_DEPENDS ${vdso} COMPILE_DEFINITIONS VDSO_FILE="${vdso}")

simclock_library(machine RECURSE LINKS simclock_base simclock_blocks simclock_cpu Zydis libasmjit.a)
target_compile_definitions(simclock_machine PRIVATE ASMJIT_STATIC)

# Arenas hold pointers to code, so the code must be at one address in every worker, clear of guests (see layout.h).
# Only position-independent code can lie above 4 GiB. Given an address, the linker still makes it a fixed executable.
# Only the C library and Zydis, which Debian has no archive of, are shared. No arena may point into those.
target_link_options(simclock_machine INTERFACE -pie -static-libstdc++ -static-libgcc
                    LINKER:-Ttext-segment=0x160600000,-z,now)
