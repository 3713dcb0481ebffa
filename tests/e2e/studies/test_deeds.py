"""A process is judged by what it did itself, and not by what else ran in its guest."""

import pytest

from support.printing import shell
from support.projects import both_kinds

pytestmark = pytest.mark.usefixtures("vm_kernel")
KILL = {"at": "2s", "kill": "c"}
SERVER = {"command": "sleep 99", "expect": "running"}
COMMAND = {"command": "true"}


def script(text, **keys):
    return {"command": ["sh", "-c", text]} | keys


def python(text, *flags, **keys):
    return {"command": ["/usr/bin/python3", "-BS", *flags, "-c", "import socket, time; " + text]} | keys


def listens(port):
    return f"s = socket.create_server((str(), {port})); time.sleep(99)"


def calls(guest):
    return {"run": [python(f"socket.create_connection(('{guest}', 7000))", start="1s")]}


def passes(simclock, guest, *events, check={"metric": "stale", "at_most": 0}, **others):
    scenario = {"duration": "6s", "end_early": False, "guests": {"c": guest} | others, "events": list(events)}
    scenario |= {"metrics": {"stale": {"match": "stale", "reduce": "count"}}, "checks": {"fresh": check}}
    run = simclock.run(scenario, status=None)
    outcome = run.summary["checks"]["fresh"]
    assert run.status == (0 if outcome["passed"] else 1), run.said
    assert outcome["passed"] or outcome["detail"].endswith("never finished"), run.said
    return outcome["passed"]


@both_kinds
@pytest.mark.parametrize("writer", ["any", "running", "ready", "exec"])
def test_a_file_speaks_only_for_its_writer(simclock, kind, writer):
    def passes_after(words):
        guest, events = {"kind": kind, "run": [script(f"sleep 1.5; {words}; sleep 3")]}, [KILL]
        write = "echo up >log; sync"
        if writer == "ready":
            guest["ready"] = script(write, every="100ms")
        elif writer == "exec":
            events.append({"at": "1s", "exec": "c"} | script(write))
        else:
            guest["run"].append(script(write + "; sleep 99", expect=writer))
        return passes(
            simclock,
            guest,
            *events,
            check=COMMAND,
            db={"run": [SERVER], "after": ["c"]} if writer == "ready" else {"run": [SERVER]},
        )

    assert not passes_after("echo ok >/tmp/log; sync; echo unsynced >history")
    assert passes_after("echo ok >history; sync")


@both_kinds
def test_the_only_writer_may_rename_its_report(simclock, kind):
    run = [script("echo ok >new; mv new history; sync; sleep 3"), SERVER]
    assert passes(simclock, {"kind": kind, "run": run}, KILL, check=COMMAND)


@both_kinds
def test_a_client_is_one_beside_a_server(simclock, kind):
    client = script("sleep 3", expect="warn")
    for server in SERVER, python(listens(7000), expect="warn"):
        others = {} if server is SERVER else {"other": calls("c")}
        assert not passes(simclock, {"kind": kind, "run": [server, client]}, KILL, **others)
    assert passes(simclock, {"kind": kind, "run": [SERVER, server]}, KILL, other=calls("c"))


def passes_with_a_killed_listener(simclock, kind, port):
    listener = {"kind": kind, "run": [python(listens(port), expect="warn")]}
    return passes(simclock, listener, KILL, db={"run": [python(listens(7000), expect="warn")]}, other=calls("db"))


@both_kinds
@pytest.mark.parametrize("port", [7000, 9090])
def test_a_listener_that_nobody_has_called_may_be_a_client(simclock, kind, port):
    assert not passes_with_a_killed_listener(simclock, kind, port)


@both_kinds
@pytest.mark.parametrize("fault", ["kill", "crash", "pause"])
def test_a_client_in_the_background_must_finish(simclock, kind, fault):
    event = {"at": "2s", fault: "c"}
    assert not passes(simclock, shell("sleep 3 &", kind=kind), event)
    assert passes(simclock, shell("sleep 3 &", kind=kind), event | {"for": "100ms"})
    assert passes(simclock, shell("sleep 1 &", kind=kind), event)
    daemon = shell(f"/usr/bin/python3 -BSc 'import socket, time; {listens(7000)}' &", kind=kind)
    assert passes(simclock, daemon, event, other=calls("c"))


@both_kinds
def test_a_client_that_sleeps_before_it_leaves_at_a_signal_has_not_finished(simclock, kind):
    hangup = {"at": "1s", "signal": "c", "with": "HUP"}
    assert not passes(simclock, shell("trap 'sleep 0.1; exit 0' HUP; sleep 2 & wait", kind=kind), hangup)
    assert passes(simclock, shell("trap true HUP; sleep 2", kind=kind), hangup, hangup | {"at": "1900ms"})


def test_only_its_own_release_frees_a_client(simclock):
    client = {"command": "sleep 99", "expect": "warn"}
    halt, release = ({"at": at, "signal": "c", "with": name} for at, name in [("1s", "STOP"), ("3s", "CONT")])
    assert passes(simclock, {"run": [client]}, halt, release)
    assert not passes(simclock, {"run": [client]}, halt, {"at": "2s", "pause": "c"}, release)
    helper = {"command": "sleep 1", "start": "2s", "expect": "any", "restart": "always"}
    assert not passes(simclock, {"run": [client, helper]}, halt)


def test_pythons_buffer_ends_with_a_whole_line(simclock):
    talk = "[print('op %d fine' % n + chr(10), end=str()) for n in range(1000)]; time.sleep(9)"
    assert not passes(simclock, {"run": [python(talk, stop="2s")]})
    assert passes(simclock, {"run": [python(talk, "-u", stop="2s")]})


def test_a_later_life_does_not_bring_a_buffer_back(simclock):
    client = shell("(yes 'fine: n=0' | head -500; sleep 2.5) | sed ''")
    assert not passes(simclock, client, {"at": "2s", "crash": "c", "for": "100ms"})
    assert passes(simclock, client)


def test_a_long_last_write_needs_no_newline(simclock):
    assert passes(simclock, shell("printf %02000d 0; exec sleep 99", stop="2s"))
