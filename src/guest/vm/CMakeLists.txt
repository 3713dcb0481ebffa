# linux/ is the guest kernel's own part; init/ is the first program in a VM; the rest drives VMs from the worker,
# where translation/ rewrites their programs so that they count their instructions.
file(GLOB init_sources CONFIGURE_DEPENDS init/*.cpp)
add_executable(simclock-vm-init ${init_sources} ../kernel/net/inet/name_server.cpp)
simclock_compile_in_units(simclock-vm-init)
target_link_libraries(simclock-vm-init PRIVATE simclock_base ext2fs com_err)
target_link_options(simclock-vm-init PRIVATE -static -s -Wl,--gc-sections)

simclock_library(vm LINKS simclock_kernel)
file(GLOB translation_sources CONFIGURE_DEPENDS translation/*.cpp)
target_sources(simclock_vm PRIVATE ${translation_sources})
simclock_compile_in_units(simclock_vm)
target_compile_definitions(simclock_vm PRIVATE ASMJIT_STATIC)
set(init ${CMAKE_CURRENT_BINARY_DIR}/simclock-vm-init)
set_source_files_properties(init_image.S PROPERTIES OBJECT_DEPENDS ${init} COMPILE_DEFINITIONS INIT_PATH="${init}")
add_dependencies(simclock_vm simclock-vm-init)

# The kernel's recipe lies beside the programs, and its hash names the cached kernel.
file(GLOB_RECURSE recipe CONFIGURE_DEPENDS RELATIVE ${CMAKE_CURRENT_SOURCE_DIR}/linux linux/*)
# Every file there is compiled, so none may stay from an earlier recipe.
file(REMOVE_RECURSE ${PROJECT_BINARY_DIR}/share/simclock/vm-kernel)
foreach(file ${recipe})
  configure_file(linux/${file} ${PROJECT_BINARY_DIR}/share/simclock/vm-kernel/${file} COPYONLY)
  file(SHA256 ${CMAKE_CURRENT_SOURCE_DIR}/linux/${file} hash)
  string(SHA256 recipe_hash "${recipe_hash}${hash}")
endforeach()
string(SUBSTRING ${recipe_hash} 0 16 recipe_hash)
add_library(simclock_vm_recipe INTERFACE)
target_compile_definitions(simclock_vm_recipe INTERFACE SIMCLOCK_VM_RECIPE="${recipe_hash}")
install(DIRECTORY linux/ DESTINATION share/simclock/vm-kernel USE_SOURCE_PERMISSIONS)
