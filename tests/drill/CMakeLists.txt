foreach(guest client store)
  add_executable(drill_${guest} ${guest}.c)
  target_compile_definitions(drill_${guest} PRIVATE _GNU_SOURCE)
endforeach()
