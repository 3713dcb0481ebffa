"""Open bugs of a single guest."""

from support.open_bugs import open_bug, output_of
from support.small_programs import c_source, compile_c


@open_bug("the program's code runs on the host's CPU")
def test_rdrand_follows_the_seed_in_a_measured_guest(simclock):
    guest = {"cpu": "measured", "run": compile_c(simclock, c_source("vms/rdrand_repeats.c"))}
    assert output_of(simclock, guest) == output_of(simclock, guest)
