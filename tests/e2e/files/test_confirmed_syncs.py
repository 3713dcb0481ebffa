"""What a sync has confirmed survives a `kill`, also when a host's crash comes in between."""

import shutil

from support.harness import PROGRAMS


def kills_of(guest, seconds):
    return [{"at": f"{second}s", "kill": guest, "for": "50ms"} for second in seconds]


def test_a_file_comes_back_as_the_last_sync_that_succeeded_left_it(simclock):
    shutil.copy(PROGRAMS / "failing_syncs.py", simclock.folder)
    guest = {"count": 4, "run": "./failing_syncs.py {{index}}", "cpu": "free", "expect": "running"}
    # A guest cannot start its program from a disk that fails.
    failures = [{"at": f"{at}.5s", "guest": "g", "set": {"disk": {"errors": "10%"}}, "for": "499ms"} for at in range(5)]
    scenario = {"duration": "6s", "guests": {"g": guest}, "events": failures + kills_of("g", range(1, 6))}
    run = simclock.run(scenario)
    for index in range(4):
        lines = [line.split(maxsplit=1) for line in run.stdout(f"g{index}").splitlines()]
        boots = [(before[1], after[1]) for before, after in zip(lines, lines[1:]) if after[0] == "found"]
        assert len(boots) == 5 and len(lines) > 100
        assert all(saved == found for saved, found in boots), (index, boots)
    simclock.check_crash_changes_nothing(scenario, run)
