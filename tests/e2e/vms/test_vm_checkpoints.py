"""A VM that is restored goes on from where it was saved, and does just what it would have done anyway."""

import json
import random
import sys

import pytest

from support.harness import ROOT, wait_for
from support.late_faults import EVENTS, scenario_with
from support.vm_harness import python, vm

pytestmark = pytest.mark.usefixtures("vm_kernel")

GOES_ON = "goes on from the saved state"

# At any instant some of these compute, fork, wait for the disk, or have packets on their way.
BUSY = {
    "duration": "2s",
    "network": {"routers": ["a", "b"], "links": [{"between": ["a", "b"], "latency": "3ms", "loss": "1%"}]},
    "guests": {
        "db": {
            "kind": "vm",
            "at": "a",
            "memory": "96MiB",
            "disk": {"latency": "3ms"},
            "run": "redis-server --protected-mode no --appendonly yes --appendfsync always --save '1 1'",
            "expect": "running",
        },
        "load": vm(
            "for i in 1 2 3; do while :; do redis-cli -h db -r -1 append k$i $(seq -s, 900); sleep 0.1; done & done; wait",
            at="b",
            expect="running",
        ),
        "files": vm(
            "while :; do head -c 200k /dev/urandom | gzip -1 | tee -a log | dd of=/dev/sdb bs=1k seek=$(date +1%2N)"
            " status=none; sync log; cksum log /dev/sdb; sleep 0.03; done",
            at="a",
            memory="64MiB",
            disk={"latency": "20ms", "crash": "torn"},
            disks={"raw": {"device": "/dev/sdb", "size": "1MiB", "latency": "9ms"}},
            expect="running",
        ),
    },
    "events": [
        {"at": "450ms", "for": "200ms", "pause": "load"},
        {"at": "750ms", "for": "170ms", "kill": "files"},
        {"at": "1.25s", "for": "120ms", "kill": "db"},
        {"at": "1.5s", "for": "230ms", "guest": "db", "set": {"disk": {"latency": "150ms"}}},
    ],
}


def calls_in(run):
    return [guest["system_calls"] for guest in json.loads((run.dir / "usage.json").read_text())["guests"]]


def check_is_like(run, plain):
    assert run.digest == plain.digest
    assert run.everything_guests_left() == plain.everything_guests_left()
    assert calls_in(run) == calls_in(plain)


def check_restores_change_nothing(simclock, scenario, tenths):
    """Each run goes on from the state of the one before."""
    plain = simclock.start(scenario)
    start = {}
    for tenth in sorted(tenths):
        leg = simclock.run(scenario, until=f"{tenth}00ms", save=f"state{tenth}", **start)
        assert not start or GOES_ON in leg.said, leg.said
        start = {"from": f"state{tenth}"}
    last = simclock.run(scenario, cores=1, **start)
    assert GOES_ON in last.said, last.said
    check_is_like(last, plain.wait())
    last.verify()
    return last


def test_busy_vms_are_restored_at_drawn_instants(simclock):
    # The first two lie in a pause and in a power loss.
    run = check_restores_change_nothing(simclock, BUSY, {5, 8, *random.Random(1).sample(range(1, 20), 4)})
    assert len(run.stdout("load").split()) > 100 and "/dev/sdb" in run.stdout("files")


def test_busy_vms_outlive_their_host(simclock):
    plain = simclock.start(BUSY)
    check_is_like(simclock.check_crash_changes_nothing(BUSY, plain, after=1), plain)


def test_threads_keep_their_registers_and_signals(simclock):
    script = """
import hashlib, math, os, signal, threading, time
signal.signal(signal.SIGALRM, lambda *_: print("alarm", time.time()))
signal.setitimer(signal.ITIMER_REAL, 0.07, 0.07)
stopped = os.fork() or os.kill(os.getpid(), signal.SIGSTOP) or os._exit(7)
def work(seed):
    while time.monotonic() < 100.4:
        seed = sum(math.sin(seed + each) for each in range(3000))
        print(hashlib.sha256(b"%r" % seed * 9999).hexdigest(), time.time())
        time.sleep(0.004)
threads = [threading.Thread(target=work, args=[seed]) for seed in range(3)]
[thread.start() for thread in threads], [thread.join() for thread in threads]
signal.setitimer(signal.ITIMER_REAL, 0), os.kill(stopped, signal.SIGCONT), print(os.wait()[1] >> 8)
"""
    scenario = {"duration": "2s", "guests": {"box": {"kind": "vm", "run": [sys.executable, "-Sc", script]}}}
    assert check_restores_change_nothing(simclock, scenario, {1, 2, 3}).stdout("box").endswith("\n7\n")


@pytest.mark.parametrize("kind, is_served", [("any exec", True), ("renewal", True), ("quota", False)])
def test_a_vms_state_takes_other_events(simclock, kind, is_served):
    def scenario(events):
        whole = scenario_with(simclock, events)
        whole["guests"]["db"]["kind"] = "vm"
        return whole

    alone = simclock.start(scenario(EVENTS[kind]))
    simclock.run(scenario([]), until="0.85s", save="state")
    run = simclock.run(scenario(EVENTS[kind]), **{"from": "state"})
    assert (GOES_ON in run.said) == is_served, run.said
    check_is_like(run, alone.wait())


def test_a_study_of_vms_shares_its_warm_up(simclock):
    kill = "events=[{at: 2s..2.5s, for: 100ms, pause: primary}]"
    study = simclock.run(ROOT / "examples/vm/redis.yaml", vary="fault_seed=1..2", cores=4096, set=kill)
    logs = [log.read_text() for log in study.dir.glob("*.log")]
    assert sum("from the study's warm-up" in log for log in logs) == 2


CHANGES_ITS_CACHE = """
import mmap, random
dice, files = random.Random(1), [os.open(name, os.O_RDWR | os.O_CREAT) for name in "abcd"]
for file in files:
    os.write(file, dice.randbytes(1 << 20) * 12)
def store(file, at):
    with mmap.mmap(file, 4096, offset=at & ~4095) as page:
        page[at % 4096] ^= 1
changes = [
    lambda file, at: os.pwrite(file, dice.randbytes(99), at),
    lambda file, at: (os.ftruncate(file, at), os.ftruncate(file, 12 << 20)),
    lambda file, at: os.posix_fadvise(file, at, 1 << 20, os.POSIX_FADV_DONTNEED),
    lambda file, at: os.pread(file, 1 << 20, at),
    lambda file, at: os.sendfile(file, dice.choice(files), at, 9999),
    lambda file, at: os.fsync(file),
    store,
]
while True:
    dice.choice(changes)(dice.choice(files), dice.randrange(11 << 20, 12 << 20) >> dice.randrange(2))
    time.sleep(0.02)
"""


def test_no_checkpoint_takes_a_changed_page_of_the_cache_for_unchanged(simclock, monkeypatch):
    monkeypatch.setenv("SIMCLOCK_DOUBT_PAGES", "1")  # The worker then ends if one does.
    guest = python(CHANGES_ITS_CACHE, memory="72MiB", expect="running", keep=[])
    events = [{"at": "1s", "every": "300ms", "count": 20, "corrupt": "box", "files": "?"}]
    scenario = {"duration": "8s", "guests": {"box": guest}, "events": events}
    with simclock.held_at(0.5) as gate:
        run = simclock.start(scenario, cores=1, checkpoint_every="10ms")
        for second in range(1, 8):
            gate.move_to(second * 10**9)
            wait_for(lambda: any(line["checkpoint_ns"] > (second - 1) * 1e9 for line in run.progress), "a checkpoint")
    assert run.wait().summary["recoveries"] == []


def test_a_read_of_a_library_is_saved_while_it_waits_for_its_buffer(simclock):
    """A worker's VMs share such a file's pages, which lie elsewhere in the next worker."""
    script = """
import mmap
file = os.open("cold", os.O_RDWR | os.O_CREAT)
os.write(file, b"x" * 4096), os.fsync(file), os.posix_fadvise(file, 0, 0, os.POSIX_FADV_DONTNEED)
buffer, library = mmap.mmap(file, 0), os.open("/lib/x86_64-linux-gnu/libc.so.6", os.O_RDONLY)
time.sleep(100.5 - time.monotonic())
os.preadv(library, [buffer], 0)
print(time.monotonic() > 101, buffer[1:4].decode())
"""
    events = [{"at": "400ms", "guest": "box", "set": {"disk": {"latency": "1s"}}}]
    scenario = {"duration": "60s", "guests": {"box": python(script)}, "events": events}
    assert check_restores_change_nothing(simclock, scenario, {9}).stdout("box") == "True ELF\n"


def test_busy_vms_leave_a_host_that_is_drained(simclock, monkeypatch):
    monkeypatch.setenv("SIMCLOCK_DOUBT_PAGES", "1")
    scenario = BUSY | {
        "events": [*BUSY["events"], {"at": "300ms", "guest": "files", "set": {"clock": {"offset": "3s"}}}]
    }
    plain = simclock.start(scenario, cores=1)
    with simclock.held_at(1.1):
        run = simclock.start(scenario, hosts=3, cores=1, placement="spread", checkpoint_every="50ms")
        wait_for(lambda: any(line["checkpoint_ns"] >= 1e9 for line in run.progress), "a checkpoint")
        simclock("hosts", run.dir, "drain", next(host["name"] for host in run.hosts if host["guests"]))
    check_is_like(run.wait(), plain.wait())
    assert run.summary["recoveries"] == [] and any(host["state"] == "drained" for host in run.hosts)
