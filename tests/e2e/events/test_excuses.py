"""Only an event excuses an exit."""

import pytest

from support.printing import shell
from support.small_programs import compile_c

pytestmark = pytest.mark.usefixtures("vm_kernel")
KINDS = pytest.mark.parametrize("kind", ["process", "vm"])


@KINDS
@pytest.mark.parametrize("action, status", [("kill -SEGV $$", 1), ("exit 3", 1), ("exit 0", 0), ("exit 143", 0)])
def test_a_server_must_leave_in_good_order_at_its_stop(simclock, kind, action, status):
    guest = shell(f"trap 'sleep 1; {action}' TERM; sleep 99 & wait", kind=kind, expect="running", stop="1s")
    run = simclock.run({"duration": "4s", "guests": {"db": guest}}, status=status)
    assert ("expects it to keep running" in run.summary["reason"]) == bool(status)


@KINDS
def test_a_restart_does_not_excuse_the_audit_that_it_kills(simclock, kind):
    def scenario(expect):
        audit = {"at": "1500ms", "exec": "load", "command": "sleep 2", "expect": expect}
        guests = {"load": {"run": "sleep 1", "restart": "always", "kind": kind}}
        return {"duration": "5s", "guests": guests, "events": [audit]}

    assert "killed by the `restart`" in simclock.run(scenario(0), status=1).summary["reason"]
    simclock.run(scenario("any"))


def catching(simclock, kind, handler, afterwards):
    source = f"""
        #include <signal.h>
        #include <stdlib.h>
        #include <time.h>
        #include <unistd.h>
        void handle(int number) {{ {handler}; }}
        int main(void) {{ signal(SIGABRT, handle); pause(); {afterwards}; abort(); }}
    """
    guest = {"run": compile_c(simclock, source), "kind": kind, "expect": "running"}
    return {"duration": "3s", "guests": {"db": guest}, "events": [{"at": "1s", "signal": "db", "with": "ABRT"}]}


@KINDS
def test_a_process_that_has_slept_since_its_handler_has_survived_the_signal(simclock, kind):
    run = simclock.run(catching(simclock, kind, "", "usleep(5000)"), status=1)
    assert "was killed by SIGABRT" in run.summary["reason"]
    simclock.run(catching(simclock, kind, "usleep(200000); abort()", ""))


@KINDS
@pytest.mark.parametrize("afterwards", ["", "while (clock() < 20000)"])
def test_a_process_that_has_computed_since_its_handler_has_survived_the_signal(simclock, kind, afterwards):
    run = simclock.run(catching(simclock, kind, "", afterwards), status=1)
    assert "was killed by SIGABRT" in run.summary["reason"]


@KINDS
@pytest.mark.parametrize(
    "handler",
    [
        "signal(number, SIG_DFL); raise(number)",
        "if (number != SIGABRT) return; signal(SIGUSR1, handle); raise(SIGUSR1); signal(number, SIG_DFL); abort()",
    ],
    ids=["raised again", "after another handler"],
)
def test_a_handler_may_die_of_its_signal(simclock, kind, handler):
    simclock.run(catching(simclock, kind, handler, ""))


@KINDS
def test_a_shell_may_die_of_a_hangup_after_its_handler(simclock, kind):
    guest = shell("trap 'trap - HUP; kill -HUP $$' HUP; sleep 9 & wait", kind=kind, expect="running")
    simclock.run({"duration": "3s", "guests": {"db": guest}, "events": [{"at": "1s", "signal": "db", "with": "HUP"}]})


def alone(guest, *events):
    return {"duration": "30s", "guests": {"c": guest}, "events": list(events)}


@KINDS
@pytest.mark.parametrize("name", ["QUIT", "TERM"])
def test_an_ignored_signal_neither_ends_nor_excuses_anything(simclock, kind, name):
    event = {"at": "1s", "signal": "c", "with": name}
    simclock.run(alone(shell(f"trap '' {name}; sleep 2", kind=kind), event))
    run = simclock.run(alone(shell(f"trap '' {name}; sleep 2", kind=kind, expect="running"), event), status=1)
    assert "expects it to keep running" in run.summary["reason"]


def test_a_kill_does_not_undo_a_failure(simclock):
    guest = shell("test -e ran && exit; touch ran; sync; exit 3", expect="warn")
    run = simclock.run(alone(guest, {"at": "1s", "kill": "c", "for": "1s"}))
    assert "exited with status 3" in " ".join(run.warnings)


@pytest.mark.parametrize("event", [{"kill": "c", "for": "1s"}, {"crash": "c"}, {"signal": "c", "with": "HUP"}], ids=str)
def test_an_event_does_not_excuse_a_stop_that_was_defied_long_before(simclock, event):
    guest = shell("trap '' TERM; sleep 99", expect="running", stop="2s")
    assert "had not obeyed" in simclock.run(alone(guest, event | {"at": "20s"}), status=1).summary["reason"]
    simclock.run(alone(guest, event | {"at": "3s"}))


@KINDS
def test_a_server_must_obey_its_stop(simclock, vm_kernel, kind):
    def scenario(handler, stop="2s"):
        server = shell(f"trap '{handler}' TERM; sleep 99 & wait", expect="running", stop=stop, kind=kind)
        return {"duration": "15s", "guests": {"db": server}}

    assert "had not obeyed its `stop`" in simclock.run(scenario("sleep 99"), status=1).summary["reason"]
    assert not simclock.run(scenario("sleep 5; exit 0")).summary["warnings"]
    assert "had not obeyed its `stop`" in simclock.run(scenario("sleep 5; exit 0", stop="12s")).said


@pytest.mark.parametrize("action", ["crash", "kill"])
def test_a_failure_is_excused_only_by_a_restart_that_happens(simclock, action):
    def scenario(length):
        client = shell("test -e tried || { touch tried; sync; sleep 1; exit 3; }", restart="on-failure")
        return {"duration": "9s", "guests": {"c": client}, "events": [{"at": "1050ms", action: "c", "for": length}]}

    assert "status 3 and an event kept it" in simclock.run(scenario("20s"), status=1).summary["reason"]
    simclock.run(scenario("1s"))


def test_a_server_may_be_paused_from_before_its_boot_until_the_end(simclock):
    events = [{"at": "1s", "kill": "db", "for": "2s"}, {"at": "2s", "pause": "db", "for": "5s"}]
    simclock.run({"duration": "5s", "guests": {"db": shell("sleep 99", expect="running")}, "events": events})
