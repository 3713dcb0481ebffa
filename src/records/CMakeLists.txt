# format < the recorder, which the static worker links; and format < store < analysis.
add_subdirectory(format)
simclock_library(records LINKS simclock_record_format)
add_subdirectory(store)
add_subdirectory(analysis)
