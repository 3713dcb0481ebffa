"""What /proc and getrusage say of waiting for a core or the disk. A VM shows that Linux says the same."""

import math

import pytest

from support.open_bugs import output_of
from support.python_guests import BOTH_KINDS, python

PRELUDE = """
import resource, subprocess

def hogs(count, *wrapper):
    return [subprocess.Popen([*wrapper, "sh", "-c", "while :; do :; done"]) for _ in range(count)]

def compute(seconds):
    until = time.process_time() + seconds
    while time.process_time() < until:
        sum(range(2000))

def line(file, label):
    return next(text.split()[1:] for text in open(file) if text.startswith(label))

def switches():
    return [int(line("/proc/self/status", f"{kind}voluntary")[0]) for kind in ("", "non")]
"""


def figures(simclock, kind, script, **keys):
    return [
        float(word) for word in output_of(simclock, {"kind": kind, "run": python(PRELUDE + script), **keys}).split()
    ]


def test_a_thread_waits_for_as_long_as_the_others_run(simclock):
    script = """
others = hogs(3)
def now():
    return [time.monotonic_ns(), *map(int, open("/proc/self/schedstat").read().split()), *switches()]
before = now()
compute(0.06)
print(*(later - earlier for earlier, later in zip(before, now())))
for other in others:
    other.kill()
"""
    passed, ran, waited, turns, voluntary, involuntary = figures(simclock, "process", script)
    assert ran + waited == pytest.approx(passed, rel=0.05)
    assert waited == pytest.approx(3 * ran, rel=0.2)
    assert voluntary == 0
    assert 10 < turns == pytest.approx(involuntary, abs=1)


@BOTH_KINDS
def test_each_sleep_is_a_voluntary_switch_of_its_thread_its_process_and_its_parents_children(simclock, vm_kernel, kind):
    script = """
import threading
def doze(times):
    for _ in range(times):
        time.sleep(0.001)
def counts():
    whose = (resource.RUSAGE_THREAD, resource.RUSAGE_SELF, resource.RUSAGE_CHILDREN)
    return [switches()[0], *(resource.getrusage(who).ru_nvcsw for who in whose)]
before = counts()
doze(100)
thread = threading.Thread(target=doze, args=[200])
thread.start()
thread.join()
if os.fork() == 0:
    doze(400)
    os._exit(0)
print(os.wait4(-1, 0)[2].ru_nvcsw, *(later - earlier for earlier, later in zip(before, counts())))
"""
    assert figures(simclock, kind, script) == pytest.approx([400, 100, 100, 300, 400], abs=10)


@BOTH_KINDS
def test_waiting_for_the_disk_is_load_and_no_idle_time(simclock, vm_kernel, kind):
    script = """
child = os.fork()
if child == 0:
    file = uncached_file()
    while os.pread(file, 1, 0):
        os.posix_fadvise(file, 0, 0, os.POSIX_FADV_DONTNEED)
time.sleep(0.5)
before = line("/proc/stat", "cpu ")
time.sleep(30)
idle, waited = (int(later) - int(earlier) for earlier, later in list(zip(before, line("/proc/stat", "cpu ")))[3:5])
print(idle, waited, ord(line(f"/proc/{child}/status", "State")[0]), open("/proc/loadavg").read().split()[0])
print(*line("/proc/stat", "procs_blocked"))
os.kill(child, 9)
"""
    idle, waited, state, load, blocked = figures(simclock, kind, script, disk={"latency": "50ms"}, cpu="free")
    assert idle < 60 and waited == pytest.approx(3000, abs=60)
    assert chr(int(state)) == "D" and blocked >= 1
    assert load == pytest.approx(1 - math.exp(-30 / 60), abs=0.05)


def test_the_load_rises_and_decays_by_its_three_time_constants(simclock):
    script = """
others = hogs(2, "nice")
time.sleep(61)
print(*os.getloadavg(), *line("/proc/stat", "cpu ")[:4])
for other in others:
    other.kill()
time.sleep(120)
print(*open("/proc/loadavg").read().split()[:3])
"""
    guest = {"run": python(PRELUDE + script), "cpu": {"speed": 0.01}}
    shown = [float(word) for word in output_of(simclock, guest, duration="300s").split()]
    risen = [2 * (1 - math.exp(-1 / minutes)) for minutes in (1, 5, 15)]
    decayed = [load * math.exp(-2 / minutes) for load, minutes in zip(risen, (1, 5, 15))]
    assert shown[:3] + shown[7:] == pytest.approx(risen + decayed, abs=0.08)
    user, niced, system, idle = shown[3:7]
    assert niced > 40 * user and user + niced + system + idle == pytest.approx(16_200, abs=200)
