"""Runs of a study that differ only in later events share their past, and are as they would have been alone."""

import csv
import json
import os
import signal
import sys

import pytest

from support.disk_faults import DiskFault
from support.harness import Run, wait_for
from support.late_faults import EVENTS, LEADING, scenario_with
from support.local_cluster import start_cluster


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
    study = start_study(simclock, scenario).wait()
    assert check_against_single_runs(simclock, study, scenario) == 4
    assert study.said.count("share their") == 1


def test_one_warm_up_serves_all_hosts_of_a_cluster(simclock):
    scenario = scenario_with(simclock, EVENTS["kill"])
    study = simclock.run(
        scenario, vary="fault_seed=1..7", cores=4096, cluster=start_cluster(simclock, simclock.folder, 6)
    )
    assert check_against_single_runs(simclock, study, scenario) == 7
    assert study.said.count("share their") == 1
    assert not any("time 0" in file.read_text() for file in study.dir.glob("*/summary.json"))


@pytest.mark.parametrize("settings", [{"cpu": "free"}, {"disk": {"writeback": "450ms"}}], ids=str)
def test_a_warm_up_is_shared_on_several_hosts(simclock, settings):
    scenario = scenario_with(simclock, EVENTS["kill"], **settings)
    study = start_study(simclock, scenario, hosts=3, checkpoint_every="50ms").wait()
    assert check_against_single_runs(simclock, study, scenario) >= 3


def test_runs_whose_cued_events_differ_share_what_comes_before_those(simclock):
    events = [{"when": LEADING, "delay": "600ms..800ms", "for": "50ms", "kill": {"any": "db"}}]
    scenario = scenario_with(simclock, events, access={"latency": "3ms", "loss": "5%"})
    # The first finds when the cue falls.
    assert check_against_single_runs(simclock, start_study(simclock, scenario, seeds=5).wait(), scenario) == 4


def test_a_pause_may_end_differently_in_each_run(simclock):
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
    warm_up = simclock.run(scenario, until="800ms", save="state")
    assert "warm-up" in simclock.run(scenario, warm_up=warm_up.dir, set="fault_seed=2").said
    assert "warm-up" not in simclock.run(scenario_with(simclock, EVENTS["second kill"]), warm_up=warm_up.dir).said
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

    deep, short = (simclock.run(scenario(queue, "50%"), until="500ms", save=queue) for queue in ("1MB", "3KB"))
    next(deep.dir.glob("agents/**/setup")).write_bytes(next(short.dir.glob("agents/**/setup")).read_bytes())
    run = simclock.run(scenario("3KB", "1%"), warm_up=deep.dir)
    assert ("warm-up" in run.said) == is_adopted
    assert run.digest == simclock.run(scenario("3KB", "1%")).digest


def test_runs_that_an_earlier_release_left_unsynced_and_spoilt_are_made_again(simclock):
    scenario = scenario_with(simclock, EVENTS["kill"])
    study = start_study(simclock, scenario, seeds=2).wait()
    assert not list(study.dir.glob(".*"))
    (study.dir / "fault_seed-2/guests/db0/stdout").write_text("")
    (study.dir / ".unsynced").write_text("another boot\nfault_seed-2\n")
    check_against_single_runs(simclock, simclock.start_resume(study.dir).wait(), scenario)


def test_a_branch_inherits_translations_and_is_on_disk_once_the_study_ends(simclock):
    fault, out = DiskFault(simclock).begin("sync", "*/fault_seed-3/*", times=0), simclock.fresh_path("study")
    scenario = simclock.scenario_file(scenario_with(simclock, EVENTS["kill"]))
    one_core = ["taskset", "-c", str(max(os.sched_getaffinity(0)))]
    Run(
        simclock,
        out,
        ["run", scenario, "--vary=fault_seed=1..3", "--cores=4096", "--out", out],
        [*one_core, *fault.wrapper],
    ).wait()
    first, last = (json.loads((out / f"fault_seed-{seed}/usage.json").read_text())["guests"] for seed in (1, 3))
    assert last[0]["chores"]["inherited_blocks"] > first[0]["chores"]["inherited_blocks"] == 0
    synced = [path for _, path in fault.calls]
    assert sum("records/scenario.yaml" in path for path in synced) >= 1


def test_a_throwaway_run_makes_no_syncs(simclock):
    fault, out = DiskFault(simclock).begin("sync", "*", times=0), simclock.fresh_path("results")
    scenario = simclock.scenario_file("{duration: 2s, guests: {g: {run: echo hello}}}")
    Run(simclock, out, ["run", scenario, "--out", out], [*fault.wrapper, "SIMCLOCK_THROWAWAY_RUN=1"]).wait()
    assert fault.calls == []


@pytest.mark.parametrize("wait, shared", [({"start": "2s"}, 4), ({"after": ["db"]}, 3)], ids=["start", "after"])
def test_runs_share_the_time_before_a_command_that_differs(simclock, wait, shared):
    scenario = {
        "duration": "9s",
        "vars": {"rate": 0},
        "guests": {
            "db": {"run": ["sh", "-c", "sleep 2; echo up; sleep 99"], "ready": {"prints": "up"}, "expect": "running"},
            "load": {"run": "sh -c 'echo {{rate}} $RATE'", "env": {"RATE": "{{rate}}"}, **wait},
        },
    }
    study = simclock.run(scenario, vary="vars.rate=1..4", cores=4096)
    for rate, row in enumerate(csv.DictReader((study.dir / "runs.csv").open()), 1):
        assert (study.dir / row["folder"] / "guests/load/stdout").read_text() == f"{rate} {rate}\n"
        assert row["digest"] == simclock.run(scenario, set=f"vars.rate={rate}").digest
    assert sum("from the study's warm-up" in log.read_text() for log in study.dir.glob("*.log")) == shared
    simclock.run(scenario, until="2.5s", save="late", set="end_early=false")
    late = simclock.run(scenario, set=["vars.rate=1", "end_early=false"], status=2, **{"from": "late"})
    assert "differs from its own" in late.said


def test_a_few_runs_that_differ_after_a_when_share_a_warm_up(simclock):
    event = {"when": LEADING, "delay": "600ms", "guest": "db", "set": {"disk": {"fsync": "{{fsync}}"}}}
    scenario = scenario_with(simclock, [event]) | {"vars": {"fsync": "1ms"}}
    study = simclock.run(scenario, vary="vars.fsync=1ms,2ms,3ms", cores=4096)
    assert "2 runs share their first" in study.said
