find_package(OpenSSL 3 REQUIRED)
find_package(Threads REQUIRED)
simclock_library(cluster RECURSE LINKS simclock_cpu simclock_engine simclock_verdict simclock_scenario OpenSSL::SSL Threads::Threads dw elf Zydis)
