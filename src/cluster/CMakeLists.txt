find_package(OpenSSL 3 REQUIRED)
find_package(Threads REQUIRED)
simclock_library(cluster RECURSE LINKS simclock_cpu simclock_engine simclock_record_analysis simclock_scenario OpenSSL::SSL Threads::Threads dw elf Zydis)
