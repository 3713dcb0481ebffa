"""A run from a saved state is the run that it would have been from time 0."""

import os
import shutil
import signal
import sys

import pytest

from checker.evidence import read_progress
from support.harness import wait_for
from support.late_faults import EVENTS, LEADING, scenario_with
from support.local_cluster import start_cluster
from support.printing import shell

GOES_ON = "goes on from the saved state"
# A state must know of these from the start.
NEED_NOTICE = {"last_printed", "set"}
EARLY = {"second kill", "partition", "after cues"}


def check_goes_on(simclock, scenario, state="state", is_served=True, **options):
    run = simclock.run(scenario, **{"from": state}, **options)
    alone = simclock.run(scenario)
    assert (GOES_ON in run.said) == is_served, run.said
    assert run.digest == alone.digest
    assert run.everything_guests_left() == alone.everything_guests_left()
    assert run.summary["virtual_seconds"] == alone.summary["virtual_seconds"]
    assert run.warnings == alone.warnings
    run.verify()
    return alone


@pytest.mark.parametrize("kind", sorted(set(EVENTS) - EARLY))
def test_a_state_saved_with_no_events_takes_any(simclock, kind):
    simclock("run", simclock.scenario_file(scenario_with(simclock, [])), until="0.85s", save="state")
    check_goes_on(simclock, scenario_with(simclock, EVENTS[kind]), is_served=kind not in NEED_NOTICE)


def test_events_that_were_to_come_may_be_left_out_and_the_duration_may_grow(simclock):
    def scenario(events, duration):
        guests = {"db": {"run": "sleep 100", "expect": "running"}, "client": {"run": "sleep 3"}}
        return {"duration": duration, "guests": guests, "events": events}

    restart = [{"at": "1.5s", "kill": "db", "for": "4s"}]
    simclock.run(scenario(restart, "2s"), until="1s", save="restarts")
    assert check_goes_on(simclock, scenario([], "9s"), "restarts").summary["virtual_seconds"] < 4
    simclock.run(scenario([], "9s"), until="1s", save="calm")
    assert check_goes_on(simclock, scenario(restart, "9s"), "calm", hosts=2).summary["virtual_seconds"] > 5


def test_a_run_that_would_have_ended_before_the_state_does_so(simclock):
    scenario = {
        "duration": "9s",
        "guests": {"db": {"run": "sleep 100", "expect": "running"}, "client": {"run": "true"}},
    }
    simclock.run(scenario | {"events": [{"at": "2s", "kill": "db", "for": "1s"}]}, until="1s", save="state")
    check_goes_on(simclock, scenario, is_served=False)
    check_goes_on(simclock, scenario | {"events": [{"at": "4s", "exec": "db", "command": "date"}]})


def test_a_new_event_reaches_the_disk_requests_in_a_state(simclock):
    script = """
import os, time
file = os.open("data", os.O_RDWR | os.O_CREAT)
os.write(file, b"x" * (6 << 20)), os.fsync(file), os.posix_fadvise(file, 0, 0, os.POSIX_FADV_DONTNEED)
time.sleep(1.1)
for start in range(6):
    os.posix_fadvise(file, start << 20, 1 << 20, os.POSIX_FADV_WILLNEED)
os.pread(file, 6 << 20, 0)
print(time.time())
"""

    def scenario(*speeds):
        events = [{"at": at, "guest": "a", "set": {"disk": {"bandwidth": speed}}} for at, speed in speeds]
        return {
            "duration": "30s",
            "end_early": False,
            "guests": {"a": {"run": [sys.executable, "-Sc", script]}},
            "events": events,
        }

    simclock.run(scenario(("1s", "1MBps")), until="2s", save="state")
    check_goes_on(simclock, scenario(("1s", "1MBps"), ("3s", "9MBps")))
    check_goes_on(simclock, scenario(("1s", "1MBps"), ("20s", "9MBps")))


def test_a_state_moves_between_hosts_and_its_run_survives_a_crash(simclock):
    calm, scenario = scenario_with(simclock, []), scenario_with(simclock, EVENTS["kill"])
    cluster = start_cluster(simclock, simclock.folder, 3)
    simclock.run(calm, until="400ms", save="early", cluster=cluster, placement="spread")
    check_goes_on(simclock, scenario, "early", cluster=cluster)
    assert GOES_ON in simclock.run(calm, until="800ms", save="state", hosts=2, **{"from": "early"}).said
    alone = check_goes_on(simclock, scenario)
    assert GOES_ON in simclock.check_crash_changes_nothing(scenario, alone, after=0.9, **{"from": "state"}).said


WRITER = {"duration": "2s", "guests": {"g": shell("head -c 1M /dev/urandom >data; sleep 1.5; md5sum data")}}


def test_a_state_is_found_by_the_run_s_cluster_file_once_its_own_has_moved(simclock):
    cluster = start_cluster(simclock, simclock.folder, 2)
    simclock.run(WRITER, until="1s", save="state", cluster=cluster)
    moved = (simclock.folder / cluster).rename(simclock.folder / "moved.yaml")
    check_goes_on(simclock, WRITER, cluster=moved)


def test_a_run_on_one_host_calls_nothing_saved_that_its_state_did(simclock):
    assert simclock.run(WRITER, until="1s", save="state", hosts=2).summary["saved_until_ns"] > 0
    run = simclock.run(WRITER, **{"from": "state"})
    assert GOES_ON in run.said
    assert {line["saved_until_ns"] for line in [run.summary, *run.progress]} == {0}
    run.verify()


def test_a_state_whose_summary_is_damaged_is_done_without(simclock):
    simclock.run(WRITER, until="1s", save="state")
    os.truncate(simclock.folder / "state/summary.json", 100)
    check_goes_on(simclock, WRITER, is_served=False)


def test_pieces_with_bytes_past_their_end_are_fetched_again(simclock):
    simclock.run(WRITER, until="1s", save="state", hosts=2)
    pieces = [*simclock.folder.glob("state/agents/host0/runs/*/checkpoints/*/*-*")]
    for piece in pieces:
        piece.write_bytes(piece.read_bytes() + bytes(100))
    run = simclock.run(WRITER, hosts=2, set="guests.g.keep=all", **{"from": "state"})
    assert pieces and GOES_ON in run.said and run.summary["recoveries"] == []
    assert run.everything_guests_left() == simclock.run(WRITER).everything_guests_left()


def test_cued_events_may_change_after_their_cue_has_fallen(simclock):
    def scenario(*delays):
        return scenario_with(
            simclock, [{"when": LEADING, "delay": each, "for": "20ms", "kill": {"any": "db"}} for each in delays]
        )

    simclock.run(scenario("100ms", "900ms"), until="800ms", save="state")
    check_goes_on(simclock, scenario("100ms", "800ms", "1s"))


@pytest.mark.parametrize(
    "options, complaint",
    [
        ({"from": "state", "seed": 2}, "differs from its own"),
        ({"from": "state", "set": "events=[{at: 500ms, pause: g}]"}, "events from 1s on"),
        ({"from": "state", "duration": "1s"}, "when this run is over"),
        ({"from": "nowhere"}, "holds no saved state"),
        ({"until": "1s"}, "--save"),
        ({"until": "9s", "save": "other"}, "less than the scenario's duration"),
        ({"until": "1s", "save": "state"}, "is there already"),
        ({"until": "1s", "save": "state/summary.json/other"}, "Not a directory"),
        ({"until": "1s", "save": "other", "seeds": "1..2"}, "one run"),
        ({"until": "1s", "save": "other", "set": "guests.g.cpu=measured"}, "measured"),
    ],
    ids=lambda each: each if isinstance(each, str) else "",
)
def test_what_cannot_be_meant_is_refused(simclock, options, complaint):
    scenario = "{duration: 5s, guests: {g: {run: sleep 2}}}"
    simclock.run(scenario, until="1s", save="state")
    refused = simclock.run(scenario, status=2, **options)
    assert complaint in refused.said and not refused.dir.exists()


def test_a_changed_file_is_refused_and_an_early_end_saves_nothing(simclock):
    scenario = "{duration: 5s, guests: {g: {run: sleep 2, files: [data]}}}"
    (simclock.folder / "data").write_text("one")
    assert "no state is saved" in simclock.run(scenario, until="3s", save="state", status=1).said
    simclock.run(scenario, until="1s", save="state")
    (simclock.folder / "data").write_text("two")
    assert "data has changed" in simclock.run(scenario, status=2, **{"from": "state"}).said


def test_a_study_goes_on_from_a_saved_state(simclock):
    simclock.run(scenario_with(simclock, []), until="800ms", save="state")
    study = simclock.run(scenario_with(simclock, EVENTS["kill"]), vary="fault_seed=1..2", **{"from": "state"})
    assert [GOES_ON in log.read_text() for log in study.dir.glob("*.log")] == [True, True]


def interrupted_save(simclock, until):
    with simclock.held_at(1):
        run = simclock.start({"duration": "9s", "guests": {"c": shell("sleep 4")}}, until=until, save="state")
        wait_for(lambda: any(line["virtual_ns"] > 0 for line in read_progress(run.dir)), "the start")
        run.process.send_signal(signal.SIGKILL)
    return run.wait(status=None)


def test_a_resumed_save_that_ends_too_early_fails(simclock):
    run = interrupted_save(simclock, "6s")
    for _ in range(2):
        done = simclock("resume", run.dir, status=1)
        assert "no state is saved" in done.stdout + done.stderr


def test_a_resumed_save_makes_its_folder(simclock):
    run = interrupted_save(simclock, "3s")
    assert run.summary["state_folder"] and run.summary["state_asked_in"]
    simclock("resume", run.dir)
    later = simclock.run({"duration": "9s", "guests": {"c": shell("sleep 4")}}, **{"from": "state"})
    assert "time 0" not in later.said and "state_folder" not in run.summary


def test_a_state_that_cannot_be_put_in_its_folder_is_kept_until_it_can(simclock, tmp_path):
    run = interrupted_save(simclock, "3s")
    (tmp_path / "state").write_text("in the way")
    assert f"the state is only in {run.dir}" in simclock("resume", run.dir, status=1).stderr
    (tmp_path / "state").unlink()
    simclock("resume", run.dir)
    check_goes_on(simclock, {"duration": "9s", "guests": {"c": shell("sleep 4")}})


def test_only_the_folder_that_was_given_with_save_puts_a_state_anywhere(simclock, tmp_path):
    run = interrupted_save(simclock, "3s")
    shutil.copytree(run.dir, tmp_path / "received", symlinks=True)
    assert "the state is only in received" in simclock("resume", "received", status=1).stderr
    assert not (tmp_path / "state").exists()
    check_goes_on(simclock, {"duration": "9s", "guests": {"c": shell("sleep 4")}}, state="received")
    run.dir.rename(tmp_path / "moved")
    simclock("resume", "moved")
    assert (tmp_path / "state/summary.json").exists()


def test_a_state_may_lie_beside_a_python_script_of_the_host(simclock, shared):
    (shared / "p.py").write_text("import json, time; time.sleep(3)")
    scenario = {"duration": "9s", "guests": {"c": {"run": ["/usr/bin/python3", str(shared / "p.py")]}}}
    simclock.run(scenario, until="2s", save="state")
    simclock.run(scenario, **{"from": "state"})
    simclock.run(scenario, until="2s", save=str(shared / "state"))
    simclock.run(scenario, **{"from": str(shared / "state")})


@pytest.mark.parametrize("action", ["kill", "pause", "crash"])
def test_a_later_pick_does_not_change_the_past_of_a_state(simclock, action):
    def scenario(second, *later):
        events = [{"at": at, action: "db", "for": "500ms"} for at in ("500ms", second)]
        guests = {"db": shell("echo leader; sleep 99", expect="running")}
        return {"duration": "5s", "guests": guests, "events": [*events, *later]}

    pick = {"at": "3s", "kill": {"last_printed": "leader", "among": "db"}}
    simclock.run(scenario("700ms"), until="2s", save="state")
    later = simclock.run(scenario("700ms", pick), **{"from": "state"})
    assert later.digest == simclock.run(scenario("700ms", pick)).digest
    assert "differs" in simclock.run(scenario("800ms", pick), status=2, **{"from": "state"}).said


def test_a_skip_past_its_instant_does_not_stop_a_run_early(simclock):
    scenario = {"duration": "9s", "guests": {"idle": {"count": 2, "run": "sleep 8"}}}
    with simclock.held_at(0.2):
        run = simclock.start(scenario, hosts=2, cores=1, until="0.3s", save="state")
        wait_for(
            lambda: run.status is not None or sum(line["virtual_ns"] >= 2e8 for line in run.progress) > 3, "the gate"
        )
    assert run.wait().summary["checkpoint_ns"] == 3e8


def test_a_later_crash_may_follow_a_start_of_the_past(simclock):
    past = [{"at": "1500ms", "kill": {"last_printed": "leader", "among": "db"}}, {"at": "2s", "start": "db"}]
    guests = {"db": shell("while :; do echo leader; sleep 1; done", count=2, expect="running")}
    simclock.run({"duration": "6s", "guests": guests, "events": past}, until="3s", save="state")
    later = [*past, {"at": "4s", "crash": "db0"}, {"at": "5s", "start": "db0"}]
    assert check_goes_on(simclock, {"duration": "6s", "guests": guests, "events": later}).summary["missed_events"] == 0


UP = {"when": {"printed": "up", "by": "db0"}}


@pytest.mark.parametrize(
    ("past", "later"),
    [
        ([{"at": "0.5s", "kill": "db1"}, UP | {"delay": "1s", "start": "db1"}], {"at": "4s", "crash": "db1"}),
        (
            [
                UP | {"pause": "db1", "for": "0.1s"},
                {"at": "0.5s", "crash": "db1"},
                UP | {"delay": "1s", "start": "db1"},
            ],
            {"at": "4s", "kill": "db1"},
        ),
        (
            [
                UP | {"kill": "db1", "for": "0.1s"},
                {"at": "0.5s", "pause": "db0"},
                UP | {"delay": "1s", "resume": "db"},
            ],
            {"at": "4s", "pause": "db1"},
        ),
        ([UP | {"kill": "db1"}, {"at": "1s", "start": "db1"}], UP | {"delay": "4s", "crash": "db1"}),
    ],
)
def test_a_later_fault_is_no_change_to_a_start_or_resume_of_the_past(simclock, past, later):
    def scenario(*events):
        guests = {"db": shell("echo up; sleep 99", count=2, expect="any")}
        return {"duration": "6s", "end_early": False, "guests": guests, "events": list(events)}

    simclock.run(scenario(*past), until="3s", save="state")
    check_goes_on(simclock, scenario(*past, later), is_served=False)
    assert (
        "differs"
        in simclock.run(
            scenario(*past, later | {"delay" if "when" in later else "at": "2s"}), status=2, **{"from": "state"}
        ).said
    )


def test_the_end_of_a_crash_belongs_to_the_past(simclock):
    def scenario(start):
        events = [{"at": "0.5s", "crash": "db"}, {"at": start, "start": "db"}]
        return {"duration": "6s", "guests": {"db": shell("sleep 99", expect="running")}, "events": events}

    simclock.run(scenario("1s"), until="3s", save="state")
    assert "differs" in simclock.run(scenario("2s"), status=2, **{"from": "state"}).said
