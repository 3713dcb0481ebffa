simclock_unit_tests(base LINKS simclock_crypto)
