simclock_unit_tests(tcp LINKS simclock_tcp)
