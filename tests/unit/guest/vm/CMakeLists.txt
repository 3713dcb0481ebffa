simclock_unit_tests(vm LINKS simclock_vm)
