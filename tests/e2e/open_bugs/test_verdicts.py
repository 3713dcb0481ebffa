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


def test_the_records_do_not_show_such_a_buffer(simclock):
    def digest_with(program):
        (simclock.folder / "script").write_text(program)
        script = "(echo stale; sleep 99) | sed -n -f /opt/script >&2 & sleep 1; echo over; wait"
        client = shell(script, done="^over$", stop="5s", cpu="free", mounts={"/opt/script": "script"})
        return simclock.run(checked({"c": client})).digest

    assert digest_with("s/stale/stale/p") == digest_with("s/stale/sound/p")


@open_bug("an exit before any listening looks like that of a `grep` that finds nothing")
def test_a_wrapped_server_that_exits_before_it_listens_is_down(simclock):
    server = shell("sh -c 'exit 1'; sleep 99", expect="running")
    with on_the_way():
        found = finding(simclock, checked({"server": server, "c": shell("true")}))
    assert not found.startswith("passed")


LISTENER = """
import os, signal, socket, time
signal.signal(signal.SIGQUIT, lambda *_: None)
listener = socket.create_server(("", int(os.environ["PORT"])))
time.sleep(int(os.environ["LASTS"]))
os._exit(1)
"""


@open_bug("a program may take any time to leave, and goes by its arguments alone")
@pytest.mark.parametrize(
    "script, events",
    [
        (
            "PORT=8000 LASTS=5 %s & echo $! >pid; sleep 99",
            [{"at": "1s", "exec": "server", "command": "sh -c 'kill -QUIT $(cat pid)'"}],
        ),
        ("PORT=8000 LASTS=1 %s; PORT=8001 LASTS=99 %s", []),
    ],
    ids=["long after a signal", "before another with its arguments"],
)
def test_a_wrapped_servers_failure_is_not_excused_by_chance(simclock, script, events):
    script = script.replace("%s", '/usr/bin/python3 -BS -c "$0"')
    server = {"run": ["sh", "-c", script, LISTENER], "expect": "running"}
    with on_the_way():
        found = finding(simclock, checked({"server": server, "c": shell("true")}, *events))
    assert not found.startswith("passed")
