"""Only an event excuses an exit."""

import pytest

from support.open_bugs import open_bug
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


@open_bug("a process that only computes after its handler looks like one that has put off dying of the signal")
def test_a_process_that_has_computed_since_its_handler_has_survived_the_signal(simclock):
    run = simclock.run(catching(simclock, "process", "", "while (clock() < 20000)"), status=None)
    assert run.status == 1
