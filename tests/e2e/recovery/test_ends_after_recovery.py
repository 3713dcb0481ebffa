"""A restored guest settles when it would have, so a recovery does not move the end of a run."""

import pytest

from support.eventful import shell

NOTHING_TO_START = {"stopped": {"run": "sleep 100", "stop": "100ms", "expect": "any"}, "none": {"run": []}}


@pytest.mark.parametrize("taker", NOTHING_TO_START)
def test_a_guest_with_nothing_to_start_after_its_copy_has_settled(simclock, taker):
    scenario = {
        "duration": "9s",
        "guests": {
            "setup": shell("sleep 0.2; echo hello > /out/greeting", mounts={"/out": {"empty": True}}),
            "taker": {**NOTHING_TO_START[taker], "mounts": {"/in": {"copy": "setup:/out"}}},
            "client": {"run": "sleep 3"},
            "ticker": shell("while :; do echo tick; sleep 0.2; done", expect="running"),
        },
    }
    plain = simclock.run(scenario)
    assert plain.summary["virtual_seconds"] == pytest.approx(3.1, abs=0.02)
    simclock.check_crash_changes_nothing(scenario, plain).verify()
