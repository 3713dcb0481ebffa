file(GLOB sources CONFIGURE_DEPENDS *.cpp)
add_executable(simclock ${sources})
simclock_compile_in_units(simclock)
target_compile_definitions(simclock PRIVATE SIMCLOCK_VERSION="${PROJECT_VERSION}")
target_link_libraries(simclock PRIVATE simclock_study simclock_cluster simclock_report simclock_engine simclock_record_analysis
                                       simclock_profile simclock_calibration simclock_scenario simclock_vm_recipe)
simclock_program(simclock bin)
