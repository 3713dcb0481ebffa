"""Processes that are ended while their disk stalls, beside Linux in a VM."""

import pytest

from support.python_guests import BOTH_KINDS, python
from support.stalls import CALLS, ENDINGS, is_comparable, seen_by, stalls, trial

pytestmark = pytest.mark.usefixtures("vm_kernel")


@pytest.mark.parametrize("ending", ENDINGS)
def test_each_call_holds_its_process_for_as_long_as_on_linux(simclock, ending):
    calls = [call for call in CALLS if is_comparable(ending, call)]
    run = simclock.run(stalls([trial(ending, call) for call in calls]))
    ours, linux = (dict(zip(calls, seen_by(run, kind), strict=True)) for kind in ("process", "vm"))
    assert ours == linux
    assert ours["fsync"]["returned"] == {"0": 13} if ending == "handled" else ours["fsync"]["heard"] == 13


def test_a_dying_process_goes_through_a_hosts_crash_and_a_saved_state(simclock):
    scenario = stalls([trial("kill", ["fsync", 0], ["aio-write", 1], ["keep-unlinked", 2])], ["process"], "modelled")
    plain = simclock.run(scenario)
    assert seen_by(plain, "process")[0]["heard"] == 14
    simclock.check_crash_changes_nothing(scenario, plain, after=6.5)
    simclock.run(scenario, until="8s", save="state")
    assert simclock.run(scenario, **{"from": "state"}).stdout("process").endswith(plain.stdout("process"))


STORE = """
import socket
server = socket.create_server(("", 7))
print(os.getpid(), round(time.monotonic() - 100), flush=True)
if not os.path.exists("data") and (file := uncached_file()) and {syncs_if}:
    time.sleep(3), os.pwrite(file, b"new", 0), os.fsync(file)
time.sleep(99)
"""
STALL = {"at": "2s", "guest": "a", "set": {"disk": {"fsync": "20s", "spread": 0}}, "for": "2s"}


def starts_of(simclock, kind, syncs_if, event):
    guest = {"kind": kind, "cpu": "free", "run": python(STORE.format(syncs_if=syncs_if)), "expect": "running"}
    run = simclock.run({"duration": "40s", "guests": {"a": guest}, "events": [STALL, event]})
    return [tuple(map(int, line.split())) for line in run.stdout("a").splitlines()]


@BOTH_KINDS
@pytest.mark.parametrize("syncs_if", ["True", "os.fork() == 0"])
def test_a_restart_after_a_crash_waits_for_the_sync(simclock, kind, syncs_if):
    starts = starts_of(simclock, kind, syncs_if, {"at": "5s", "crash": "a", "for": "1s"})
    assert [at for _, at in starts] == [0, 23]


@BOTH_KINDS
def test_a_power_loss_ends_the_sync_at_once_and_pids_start_again(simclock, kind):
    (first_pid, _), second = starts_of(simclock, kind, "True", {"at": "5s", "kill": "a", "for": "1s"})
    assert second == (first_pid, 6)


@BOTH_KINDS
def test_the_oom_killers_victim_waits_for_its_sync(simclock, kind):
    script = """
import threading
if os.fork() == 0:
    file = uncached_file()
    time.sleep(3), os.pwrite(file, b"new", 0)
    threading.Thread(target=os.fsync, args=[file]).start()
    time.sleep(1), [b"x" * (10 << 20) + b"%d" % each for each in range(30)], time.sleep(99)
print(os.wait()[1], round(time.monotonic() - 100))
"""
    guest = {"kind": kind, "cpu": "free", "run": python(script), "memory": "256MiB"}
    assert simclock.run({"duration": "40s", "guests": {"a": guest}, "events": [STALL]}).stdout("a") == "9 23\n"


def test_crashes_of_two_boots_with_one_pid_leave_two_core_files(simclock):
    guest = {"run": ["sh", "-c", "sh -c 'kill -SEGV $$'; sleep 9"], "expect": "any"}
    run = simclock.run({"duration": "3s", "guests": {"a": guest}, "events": [{"at": "1s", "kill": "a", "for": "1s"}]})
    assert sorted(path.name for path in run.files("a").iterdir()) == ["simclock-crash.101", "simclock-crash.101.2"]
