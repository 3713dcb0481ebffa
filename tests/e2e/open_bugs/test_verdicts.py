"""Open bugs of checks."""

import pytest

from support.open_bugs import on_the_way, open_bug
from support.printing import shell
from support.verdicts import checked, finding

# sed holds the complaint in its buffer.
HELD = "(echo stale; sleep 99) | sed ''"
REBOOT = {"at": "1s", "kill": "c", "for": "1s"}


@open_bug("simclock trusts a `done` line, and cannot see a program's buffers")
@pytest.mark.parametrize(
    "script, events",
    [
        (f"{HELD} >&2 & sleep 1; echo over; wait", []),
        (f"test -e ran || {{ touch ran; sync; {HELD}; }}; echo over", [REBOOT]),
    ],
    ids=["on standard error", "in an earlier life"],
)
def test_a_done_line_does_not_hide_a_complaint_in_another_buffer(simclock, script, events):
    with on_the_way():
        found = finding(simclock, checked({"c": shell(script, done="^over$", stop="5s")}, *events))
    assert not found.startswith("passed")


@open_bug("a server's children are not followed")
def test_a_server_is_down_if_its_wrapper_outlives_it(simclock):
    server = shell("sh -c 'kill -ABRT $$'; sleep 99", expect="running")
    with on_the_way():
        found = finding(simclock, checked({"server": server, "c": shell("true")}))
    assert not found.startswith("passed")


@open_bug("a wrapper that raises its child's signal again is taken to have crashed")
@pytest.mark.parametrize("kind", ["vm", "process"])
def test_a_script_may_kill_a_helper_that_runs_under_timeout(simclock, kind):
    script = "timeout 9 sh -c 'echo $$ >pid; exec sleep 8' & sleep 1; kill $(cat pid); wait"
    with on_the_way():
        bare = finding(simclock, checked({"c": shell(script.removeprefix("timeout 9 "), kind=kind)}))
        assert bare.startswith("passed")
        found = finding(simclock, checked({"c": shell(script, kind=kind)}))
    assert found.startswith("passed")


@open_bug("a child counts as sent away from the signal on, whatever it does next")
@pytest.mark.parametrize(
    "script, signal",
    [
        ("sh -c 'echo $$ >pid; trap : QUIT; for i in 1 2 3; do sleep 1; done'; echo over", "QUIT"),
        ("""sh -c 'echo $$ >pid; trap "echo over; exit" TERM; while :; do sleep .1; done' | tee log""", "TERM"),
    ],
    ids=["survives", "prints through a pipe"],
)
def test_a_child_may_finish_its_report_after_an_execs_signal(simclock, script, signal):
    event = {"at": "1.5s", "exec": "c", "command": ["sh", "-c", f"kill -{signal} $(cat pid)"]}
    with on_the_way():
        found = finding(simclock, checked({"c": shell(script, done="^over$")}, event))
    assert found.startswith("passed")
