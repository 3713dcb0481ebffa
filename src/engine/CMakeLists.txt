# plan/ decides who runs what; sync/ keeps workers in step; worker/ is what one does; images/ stores its guests;
# files/ saves what they leave; host/ is the agent's side of the workers.
file(GLOB sources CONFIGURE_DEPENDS plan/*.cpp sync/*.cpp worker/*.cpp images/*.cpp files/*.cpp host/*.cpp)
add_library(simclock_engine STATIC ${sources})
simclock_compile_in_units(simclock_engine)
find_library(LZ4_ARCHIVE liblz4.a REQUIRED)
target_link_libraries(simclock_engine PUBLIC simclock_blocks simclock_network simclock_guest simclock_records ${LZ4_ARCHIVE})
set_source_files_properties(images/chunk_hash.cpp PROPERTIES COMPILE_OPTIONS -mavx2 SKIP_UNITY_BUILD_INCLUSION ON)

add_executable(simclock-worker main.cpp)
target_link_libraries(simclock-worker PRIVATE simclock_engine simclock_kernel simclock_vm)
simclock_program(simclock-worker bin)
simclock_optimise_whole(simclock-worker)
