"""A process is judged as it dies, however long its disk then holds it."""

import pytest

from support.printing import shell
from support.projects import both_kinds
from support.verdicts import checked

pytestmark = pytest.mark.usefixtures("vm_kernel")
# Its first life ends at 1.5 s, while a thread waits for a sync.
STORE = """
import os, signal, sys, threading, time
def until(seconds):
    time.sleep(100 + seconds - time.monotonic())
def raise_again(number, frame):
    signal.signal(number, signal.SIG_DFL)
    os.kill(os.getpid(), number)
signal.signal(signal.SIGHUP, raise_again)
print("started", flush=True)
if time.monotonic() < 101:
    log = os.open("wal", os.O_RDWR | os.O_CREAT)
    until(1.1)
    os.write(log, b"record")
    threading.Thread(target=os.fsync, args=(log,)).start()
    until(1.5)
    exec(sys.argv[1])
until(99)
"""
ABORTS, FAILS, LEAVES = "os.abort()", "os._exit(1)", "os._exit(0)"
RUNNING, ALWAYS = {"expect": "running"}, {"restart": "always"}
ABORTED = "was killed by SIGABRT, but the scenario expects it to keep running"


def at(seconds, action, length=None, **more):
    return {"at": f"{seconds}s", action: "db"} | ({"for": f"{length}s"} if length else {}) | more


# How it ends, its keys, how long the sync takes, and the events. Then the verdict, and the starts or what is said.
ENDINGS = {
    "aborts before a short crash": (ABORTS, RUNNING, 3, [at(2, "crash", 1)], "failed", ABORTED),
    "aborts before a long crash": (ABORTS, RUNNING, 3, [at(2, "crash", 5)], "failed", ABORTED),
    "aborts before a kill": (ABORTS, RUNNING, 3, [at(2, "kill", 1)], "failed", ABORTED),
    "aborts before that signal": (ABORTS, RUNNING, 3, [at(2, "signal", **{"with": "ABRT"})], "failed", ABORTED),
    "aborts, and is held to the end": (ABORTS, RUNNING, 60, [], "failed", ABORTED),
    "leaves before its stop": (LEAVES, RUNNING | {"stop": "2s"}, 3, [], "failed", "exited with status 0"),
    "cannot restart before the end": (FAILS, ALWAYS, 60, [], "inconclusive", "was down at the end"),
    "would restart in a long crash": (FAILS, ALWAYS, 3, [at(2, "crash", 3)], "passed", 2),
    "would restart in a short crash": (FAILS, ALWAYS, 3, [at(2, "crash", 1)], "passed", 2),
    "would restart before a kill": (FAILS, ALWAYS, 3, [at(2, "kill", 1)], "passed", 2),
    "has left before a crash": (LEAVES, {}, 3, [at(2, "crash", 1)], "passed", 1),
    "has left, and is held to the end": (LEAVES, {}, 60, [], "passed", 1),
    "raises an event's signal again": ("", RUNNING, 3, [at(2, "signal", **{"with": "HUP"})], "passed", 1),
}


@both_kinds
@pytest.mark.parametrize("ending", ENDINGS)
def test_a_slow_disk_changes_no_judgement(simclock, kind, ending):
    last_act, keys, stall, events, verdict, sign = ENDINGS[ending]
    db = {"run": ["/usr/bin/python3", "-BS", "-c", STORE, last_act], "kind": kind} | keys
    slow = at(1, "guest", 1, set={"disk": {"fsync": f"{stall}s", "spread": 0}})
    scenario = checked(
        {"db": db, "c": shell("true")}, slow | ({"for": "99s"} if stall > 9 else {}), *events, **{"from": "c"}
    )
    run = simclock.run(scenario | {"duration": "12s"}, status=int(verdict != "passed"))
    assert run.summary["verdict"] == verdict
    assert sign in run.said if isinstance(sign, str) else run.stdout("db").count("started") == sign
