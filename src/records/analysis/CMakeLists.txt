find_package(TBB REQUIRED)
simclock_library(record_analysis RECURSE LINKS simclock_record_store simclock_scenario simclock_network TBB::tbb)
