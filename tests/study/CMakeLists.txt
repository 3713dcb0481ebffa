simclock_unit_tests(study LINKS simclock_study)
