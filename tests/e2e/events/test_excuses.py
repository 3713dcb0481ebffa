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


def complaints_of(guest, *events):
    return {
        "duration": "30s",
        "guests": {"c": guest},
        "events": list(events),
        "metrics": {"stale": {"match": "stale", "reduce": "count"}},
        "checks": {"fresh": {"metric": "stale", "at_most": 0}},
    }


@KINDS
@pytest.mark.parametrize("name", ["QUIT", "TERM"])
def test_an_ignored_signal_neither_ends_nor_excuses_anything(simclock, kind, name):
    event = {"at": "1s", "signal": "c", "with": name}
    simclock.run(complaints_of(shell(f"trap '' {name}; sleep 2", kind=kind), event))
    run = simclock.run(complaints_of(shell(f"trap '' {name}; sleep 2", kind=kind, expect="running"), event), status=1)
    assert "expects it to keep running" in run.summary["reason"]


@KINDS
def test_a_client_that_leaves_at_any_signal_has_not_finished(simclock, kind):
    def scenario(action):
        client = shell(f"trap '{action}' HUP; sleep 2 & wait; wait", kind=kind)
        return complaints_of(client, {"at": "1s", "signal": "c", "with": "HUP"})

    assert "never finished" in simclock.run(scenario("exit 0"), status=1).summary["checks"]["fresh"]["detail"]
    simclock.run(scenario("true"))


def test_a_kill_does_not_undo_a_failure(simclock):
    guest = shell("test -e ran && exit; touch ran; sync; exit 3", expect="warn")
    run = simclock.run(complaints_of(guest, {"at": "1s", "kill": "c", "for": "1s"}), status=1)
    assert "exited with status 3" in " ".join(run.warnings)


@pytest.mark.parametrize("event", [{"kill": "c", "for": "1s"}, {"crash": "c"}, {"signal": "c", "with": "HUP"}], ids=str)
def test_an_event_does_not_excuse_a_stop_that_was_defied_long_before(simclock, event):
    guest = shell("trap '' TERM; sleep 99", expect="running", stop="2s")
    assert "had not obeyed" in simclock.run(complaints_of(guest, event | {"at": "20s"}), status=1).summary["reason"]
    simclock.run(complaints_of(guest, event | {"at": "3s"}))


def test_a_server_that_fails_at_every_start_has_not_looked(simclock):
    def scenario(script):
        return complaints_of(shell(script, restart="always"), {"at": "2s", "kill": "c", "for": "1s"})

    simclock.run(scenario("test -e ran && exit 1; touch ran; sync; sleep 99"), status=1)
    simclock.run(scenario("test -e ran && sleep 99; touch ran; sync; exit 1"))
