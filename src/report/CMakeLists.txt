simclock_library(report LINKS simclock_record_analysis simclock_scenario)
# GCC 12 sees an uninitialised value in the edge iterator of Boost 1.74, where there is none.
set_source_files_properties(topology_map.cpp PROPERTIES COMPILE_OPTIONS -Wno-maybe-uninitialized)

# The page is one file that works offline, so its styles and scripts are built in.
find_file(CHART_JS chart.min.js PATHS /usr/share/javascript/chart.js REQUIRED)
set(own_scripts page/format.js page/charts.js page/map.js page/trust.js page/sections.js)
set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${own_scripts} page/page.css page/page.html ${CHART_JS})
file(READ page/page.css STYLE)
file(READ ${CHART_JS} CHART_LIBRARY)
foreach(script ${own_scripts})
  file(READ ${script} text)
  string(APPEND SCRIPTS "${text}")
endforeach()
file(READ page/page.html PAGE)
string(CONFIGURE "${PAGE}" PAGE @ONLY)
file(CONFIGURE OUTPUT generated/report/page.inc CONTENT [[R"simclock_page(@PAGE@)simclock_page"]] @ONLY)
target_include_directories(simclock_report PRIVATE ${CMAKE_CURRENT_BINARY_DIR}/generated)
