"""Runs of a study that differ only in later events share their past, and are as they would have been alone."""

import csv
import signal
import sys

import pytest

from support.harness import Run, wait_for

# Writes with and without a sync, and through a mapping, talks to its peers, and says what a restart finds.
NODE = """
import mmap, os, select, signal, socket, sys, time, zlib
signal.signal(signal.SIGUSR1, lambda *_: print("signalled", time.time(), flush=True))
log, mapped = os.open("log", os.O_RDWR | os.O_CREAT | os.O_APPEND), os.open("mapped", os.O_RDWR | os.O_CREAT)
print("found", [zlib.crc32(os.pread(file, 1 << 20, 0)) for file in (log, mapped)], flush=True)
os.ftruncate(mapped, 1 << 16)
memory = mmap.mmap(mapped, 0)
peers = [socket.gethostbyname(name) for name in sys.argv[1:] if name != socket.gethostname()]
udp = socket.socket(type=socket.SOCK_DGRAM)
udp.bind(("", 7))
for turn in range(100000):
    for peer in peers:
        socket.socket(type=socket.SOCK_DGRAM).sendto(b"%d" % turn, (peer, 7))
    while select.select([udp], [], [], 0)[0]:
        os.write(log, b"%r %s\\n" % (time.time(), udp.recv(99)))
    memory[turn * 997 % len(memory)] = turn % 255 + 1
    if turn in (5, 20):
        os.sync()
    if turn < 30 and os.urandom(1)[0] < 40:
        print("leading", flush=True)
    time.sleep(0.007)
"""
LINKS = [{"between": list(ends), "latency": "9ms"} for ends in ("ab", "ac", "bd", "cd")]
LEADER = {"last_printed": "leading", "among": "db"}
LEADING = {"printed": "leading", "by": "db"}
LATE = {"at": "1s..1.15s", "for": "20ms..150ms"}
EVENTS = {
    "kill": [LATE | {"kill": {"any": "db"}}],
    "kill for good": [{"at": "1s..1.3s", "kill": "db0"}],
    "second kill": [{"at": "400ms", "for": "20ms", "kill": "db0"}, LATE | {"kill": "db0"}],
    "pause": [LATE | {"pause": {"any": ["db", "far"]}}],
    "partition": [{"at": "500ms", "for": "500ms..700ms", "partition": [{"any": ["db0"]}, "far"]}],
    "link": [LATE | {"link": ["a", "b"], "set": {"down": True}}, LATE | {"link": ["c", "d"], "set": {"loss": "50%"}}],
    "signal": [{"at": "1s..1.3s", "signal": {"any": "db"}, "with": "SIGUSR1"}],
    "set": [LATE | {"guest": "db1", "set": {"access": {"latency": "1ms", "loss": "30%"}, "cpu": {"speed": 0.5}}}],
    "last_printed": [LATE | {"kill": LEADER}, {"at": "1.16s..1.3s", "partition": [LEADER, "far"]}],
    "crash": [LATE | {"crash": "db0"}, {"at": "1.16s..1.3s", "exec": "far", "command": "echo here"}],
    "after cues": [
        {"when": LEADING, "delay": "50ms", "for": "80ms", "kill": LEADER},
        {"when": LEADING, "delay": "1s", "for": "80ms", "pause": "far"},
        {"when": LEADING, "delay": "600ms", "for": "500ms", "link": ["a", "b"], "set": {"down": True}},
        LATE | {"kill": "db1"},
    ],
}


def scenario_with(simclock, events, **defaults):
    (simclock.folder / "node.py").write_text(NODE)
    run = [sys.executable, "-S", "node.py", "db0", "db1", "far"]
    node = {"run": run, "files": ["node.py"], "expect": "running", "access": {"latency": "3ms"}} | defaults
    return {
        "duration": "1.6s",
        "network": {"routers": list("abcd"), "links": LINKS},
        "guests": {"db": node | {"count": 2, "at": "a"}, "far": node | {"at": "d"}},
        "events": events,
    }


def start_study(simclock, scenario, seeds=4, **options):
    """With so many cores for each, its runs take turns on any machine."""
    return simclock.start(scenario, vary=f"fault_seed=1..{seeds}", cores=4096, **options)


def check_against_single_runs(simclock, study, scenario):
    """Returns how many runs went on from a warm-up."""
    rows = list(csv.DictReader((study.dir / "runs.csv").open()))
    for row in rows:
        alone = simclock.run(scenario, set=f"fault_seed={row['fault_seed']}", status=None)
        shared = Run(simclock, study.dir / row["folder"], ["verify", study.dir / row["folder"]]).wait()
        assert row["digest"] == alone.digest
        assert shared.everything_guests_left() == alone.everything_guests_left()
        for key in ("status", "virtual_seconds", "packets", "events"):
            assert shared.summary.get(key) == alone.summary.get(key)
    assert not list(study.dir.glob("warm-up*"))
    return sum("from the study's warm-up" in (study.dir / f"{row['folder']}.log").read_text() for row in rows)


@pytest.mark.parametrize("kind", EVENTS)
def test_runs_that_share_a_warm_up_are_as_they_would_be_alone(simclock, kind):
    scenario = scenario_with(simclock, EVENTS[kind])
    assert check_against_single_runs(simclock, start_study(simclock, scenario).wait(), scenario) >= 3


@pytest.mark.parametrize("settings", [{"cpu": "free"}, {"disk": {"writeback": "450ms"}}], ids=str)
def test_a_warm_up_is_shared_on_several_hosts(simclock, settings):
    scenario = scenario_with(simclock, EVENTS["kill"], **settings)
    study = start_study(simclock, scenario, hosts=3, checkpoint_every="50ms").wait()
    assert check_against_single_runs(simclock, study, scenario) >= 3


def test_runs_whose_cued_events_differ_share_nothing(simclock):
    events = [{"when": LEADING, "delay": "100ms..300ms", "partition": ["db", "far"]}, LATE | {"kill": "db0"}]
    scenario = scenario_with(simclock, events)
    assert check_against_single_runs(simclock, start_study(simclock, scenario, seeds=3).wait(), scenario) == 0


def test_a_pause_whose_end_differs_is_not_shared(simclock):
    events = [{"at": "500ms", "for": "600ms", "pause": "db0"}, {"at": "1s..1.2s", "kill": "db0"}]
    scenario = scenario_with(simclock, events)
    study = start_study(simclock, scenario, seeds=6).wait()
    assert check_against_single_runs(simclock, study, scenario) >= 3


def test_a_slow_disk_whose_end_differs_is_not_shared(simclock):
    script = """
import mmap, os, time
file = os.open("data", os.O_RDWR | os.O_CREAT)
os.pwrite(file, b"x" * (8 << 20), 16 << 20), os.fsync(file), os.posix_fadvise(file, 0, 0, os.POSIX_FADV_DONTNEED)
time.sleep(3)
os.write(os.open("copy", os.O_WRONLY | os.O_CREAT), mmap.mmap(file, 0))  # The reads are queued at once.
print(time.time())
"""
    events = [{"at": "2500ms", "for": "3s..5s", "guest": "a", "set": {"disk": {"bandwidth": "1MBps"}}}]
    scenario = {
        "duration": "9s",
        "guests": {"a": {"run": [sys.executable, "-Sc", script], "memory": "32MiB"}},
        "events": events,
    }
    assert check_against_single_runs(simclock, start_study(simclock, scenario).wait(), scenario) >= 3


# The warm-up ends when the disk has looked 7 s ahead, which in only some runs is past the other event.
def test_a_slow_disk_is_not_shared_if_other_events_differ_before_its_end(simclock):
    script = """
import os, time
file = os.open("data", os.O_RDWR | os.O_CREAT)
os.write(file, b"x" * (16 << 20)), os.fsync(file), os.posix_fadvise(file, 0, 0, os.POSIX_FADV_DONTNEED)
for pause, megabytes in (1.1, range(6)), (2.5, range(6, 16)):
    time.sleep(pause)
    for start in megabytes:
        os.posix_fadvise(file, start << 20, 1 << 20, os.POSIX_FADV_WILLNEED)
os.pread(file, 16 << 20, 0)
print(time.time())
"""
    events = [
        {"at": "1s", "for": "8s", "guest": "a", "set": {"disk": {"bandwidth": "1MBps"}}},
        {"at": "3s..14s", "guest": "a", "set": {"cpu": {"speed": 0.5}}},
    ]
    scenario = {"duration": "30s", "guests": {"a": {"run": [sys.executable, "-Sc", script]}}, "events": events}
    check_against_single_runs(simclock, start_study(simclock, scenario, seeds=8).wait(), scenario)


def test_a_warm_up_ends_before_any_packet_that_a_kill_may_meet_is_sent(simclock):
    scenario = scenario_with(simclock, EVENTS["kill for good"], access={"latency": "250ms"})
    assert check_against_single_runs(simclock, start_study(simclock, scenario).wait(), scenario) >= 3


def test_runs_may_end_before_their_warm_up_does(simclock):
    scenario = "{duration: 1h, guests: {g: {run: sleep 1}}, events: [{at: 50s..60s, pause: g}]}"
    assert check_against_single_runs(simclock, start_study(simclock, scenario).wait(), scenario) == 0


def test_measured_runs_share_nothing(simclock):
    study = start_study(simclock, scenario_with(simclock, EVENTS["pause"], cpu="measured"), seeds=2).wait()
    assert "share their" not in study.said


@pytest.mark.parametrize("awaited", ["warm-up.*/hosts.json", "fault_seed-2/hosts.json"])
def test_an_interrupted_study_goes_on_from_its_warm_up(simclock, awaited):
    scenario = scenario_with(simclock, EVENTS["last_printed"])
    study = start_study(simclock, scenario, seeds=5)
    wait_for(lambda: list(study.dir.glob(awaited)), awaited)
    study.process.send_signal(signal.SIGINT)
    study.wait(status=1)
    assert check_against_single_runs(simclock, simclock.start_resume(study.dir).wait(), scenario) >= 3


def test_runs_begin_at_the_start_if_the_warm_up_is_damaged_or_of_another_past(simclock):
    scenario = scenario_with(simclock, EVENTS["kill for good"])
    warm_up = simclock.run(scenario, stop_at="800ms", status=1)
    assert "warm-up" in simclock.run(scenario, warm_up=warm_up.dir, set="fault_seed=2").said
    assert "warm-up" not in simclock.run(scenario_with(simclock, EVENTS["pause"]), warm_up=warm_up.dir).said
    next(warm_up.dir.glob("agents/**/network-0")).write_text("damaged")
    assert "warm-up" not in simclock.run(scenario, warm_up=warm_up.dir).said


@pytest.mark.parametrize("pings, is_adopted", [(1, True), (60, False)], ids=["idle link", "backlog"])
def test_a_warm_up_that_looked_further_ahead_than_was_planned_is_not_adopted(simclock, pings, is_adopted):
    """The plan is made wrong by giving the warm-up the setup of one whose queue is short."""

    def scenario(queue, loss):
        link = {"between": ["a", "b"], "bandwidth": "200kbps", "queue": queue}
        return {
            "duration": "3s",
            "network": {"routers": ["a", "b"], "links": [link]},
            "guests": {
                "near": {"at": "a", "run": f"ping -q -s 1400 -i 0.002 -c {pings} far", "expect": "any"},
                "far": {"at": "b", "run": "sleep 9", "expect": "running"},
            },
            "events": [{"at": "2s", "link": ["a", "b"], "set": {"loss": loss}}],
        }

    deep, short = (simclock.run(scenario(queue, "50%"), stop_at="500ms", status=1) for queue in ("1MB", "3KB"))
    next(deep.dir.glob("agents/**/setup")).write_bytes(next(short.dir.glob("agents/**/setup")).read_bytes())
    run = simclock.run(scenario("3KB", "1%"), warm_up=deep.dir)
    assert ("warm-up" in run.said) == is_adopted
    assert run.digest == simclock.run(scenario("3KB", "1%")).digest
