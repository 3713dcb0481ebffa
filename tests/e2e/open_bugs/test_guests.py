"""Open bugs of a single guest."""

import json

from support.open_bugs import on_the_way, open_bug, output_of
from support.small_programs import c_source, compile_c


@open_bug("the program's code runs on the host's CPU")
def test_rdrand_follows_the_seed_in_a_measured_guest(simclock):
    guest = {"cpu": "measured", "run": compile_c(simclock, c_source("vms/rdrand_repeats.c"))}
    assert output_of(simclock, guest) == output_of(simclock, guest)


@open_bug("the return of the power is called a start")
def test_a_kill_that_ends_inside_a_crash_starts_nothing(simclock):
    events = [{"at": "1s", "crash": "a", "for": "4s"}, {"at": "2s", "kill": "a", "for": "1s"}]
    guest = {"run": ["sh", "-c", "echo up; sleep 99"], "expect": "running"}
    with on_the_way():
        run = simclock.run({"duration": "9s", "guests": {"a": guest}, "events": events})
        assert run.stdout("a") == "up\nup\n"
    assert json.dumps(run.summary).count("Started") == 1
