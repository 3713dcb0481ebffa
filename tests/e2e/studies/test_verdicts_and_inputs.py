"""What is used again is tied to what it was made from, and a study's failures can be found and repeated."""

import fcntl
import os
import shlex
import shutil
import signal

import pytest

from checker.evidence import read_progress
from support.asserting import report, says
from support.harness import wait_for
from support.images import busybox_layer, file, tar_of
from support.printing import shell
from support.tables import rows_of

CHANGES = {
    "contents": ("cat {}/data", "data", lambda folder: (folder / "data").write_text("wrong\n")),
    "removed": ("cat {}/data", "data", lambda folder: (folder / "data").unlink()),
    "appeared": ("test -e {}/new", "new", lambda folder: (folder / "new").touch()),
    "mode": ("test -x {}/data", "data", lambda folder: (folder / "data").chmod(0o755)),
}


def looking(script):
    return {"duration": "5s", "guests": {"g": shell(f"{script}; sleep 3")}}


@pytest.mark.parametrize("way", CHANGES)
def test_a_state_is_refused_once_what_its_guests_have_seen_has_changed(simclock, shared, way):
    script, name, change = CHANGES[way]
    scenario = looking(script.format(shared) + "; /usr/bin/python3 -c 'import json'")
    simclock.run(scenario, until="1s", save="state")
    assert "goes on from the saved state" in simclock.run(scenario, **{"from": "state"}).said
    change(shared)
    assert f"{shared / name} has changed" in simclock.run(scenario, status=2, **{"from": "state"}).said


def test_a_state_is_not_used_once_a_folder_that_its_guests_listed_has_changed(simclock, shared):
    scenario = looking(f"ls {shared}; /usr/bin/python3 -c 'import json'")
    simclock.run(scenario, until="1s", save="state")
    assert "goes on from the saved state" in simclock.run(scenario, **{"from": "state"}).said
    (shared / "new").touch()
    run = simclock.run(scenario, **{"from": "state"})
    assert "goes on from the saved state" not in run.said and str(shared) in run.said
    assert run.stdout("g").split() == ["data", "new"] and run.digest == simclock.run(scenario).digest


def test_a_clusters_hosts_are_asked_about_their_files(simclock, shared, make_rig):
    rig = make_rig(3)
    scenario = simclock.scenario_file(looking(f"cat {shared}/data"))
    rig.start(scenario, until="1s", save="state").wait()
    study = rig.start(scenario, seeds="1").wait()
    assert "goes on from the saved state" in rig.start(scenario, **{"from": "state"}).wait().said
    (shared / "data").write_text("wrong\n")
    assert "data has changed" in rig.start(scenario, **{"from": "state"}).wait(status=2).said
    assert "data has changed" in rig.resume(study.dir, cluster=None).wait(status=1).said


def test_a_finished_study_does_not_pass_with_a_changed_file(simclock, shared):
    study = simclock.run(looking(f"cat {shared}/data; /usr/bin/python3 -c 'import json'"), seeds="1")
    simclock("resume", study.dir)
    (shared / "data").write_text("wrong\n")
    assert "data has changed" in simclock("resume", study.dir, status=1).stderr


def test_a_run_from_a_state_may_add_a_check_of_assertions(simclock):
    scenario = looking(says(report(True)))
    simclock.run(scenario, until="1s", save="state")
    scenario["checks"] = {"safe": {"antithesis": "g"}}
    run = simclock.run(scenario, **{"from": "state"})
    assert "an `antithesis` check" in run.said and run.digest == simclock.run(scenario).digest


def judged_by(simclock, script):
    home = simclock.folder / "home"
    home.mkdir()
    (home / "check").write_text(script)
    (home / "limit").write_text("0")
    scenario = looking("true") | {"checks": {"safe": {"command": "/bin/sh check"}}}
    return simclock.scenario_file(scenario).rename(home / "scenario.yaml")


def test_a_study_takes_no_other_script_after_an_interpreter(simclock):
    scenario = judged_by(simclock, "true")
    study = simclock.run(scenario, seeds="1")
    scenario.with_name("check").write_text("false")
    assert "check differs" in simclock.run(scenario, seeds="2", out=study.dir, status=2).said


def test_a_study_judges_its_earlier_runs_again(simclock):
    scenario = judged_by(simclock, "exit $(cat limit)")
    study = simclock.run(scenario, seeds="1..2", out=scenario.with_name("study"))
    scenario.with_name("limit").write_text("1")
    simclock.run(scenario, seeds="3", out=study.dir, status=1)
    assert [row["verdict"] for row in rows_of(study)] == ["failed"] * 3
    moved = scenario.parent.rename(simclock.folder / "moved")
    (moved / "limit").write_text("0")
    simclock("resume", moved / "study")
    simclock("verify", moved / "study/seed-1")
    shutil.rmtree(moved / "study/seed-1/guests/g")
    assert "cannot be judged again" in simclock("resume", moved / "study", status=1).stderr


def test_a_checker_that_changes_in_mid_study_judges_every_run(simclock):
    scenario = judged_by(simclock, "status=$(cat limit); echo 1 >limit; exit $status")
    study = simclock.run(scenario, seeds="1..2", cores=4096, status=1)
    assert [row["verdict"] for row in rows_of(study)] == ["failed"] * 2


def test_a_checker_that_changes_in_a_hidden_folder_and_keeps_its_time_judges_every_run(simclock):
    scenario = judged_by(
        simclock, "status=$(cat .venv/limit); echo 1 >.venv/limit; touch -d @0 .venv/limit; exit $status"
    )
    (hidden := scenario.with_name(".venv")).mkdir()
    (hidden / "itself").symlink_to(".")
    os.utime(scenario.with_name("limit").rename(hidden / "limit"), (0, 0))
    study = simclock.run(scenario, seeds="1..2", cores=4096, status=1)
    assert [row["verdict"] for row in rows_of(study)] == ["failed"] * 2


@pytest.mark.parametrize("form", ["scenario", "compose"])
def test_a_finished_study_does_not_pass_with_a_rebuilt_image(simclock, form):
    def build(answer):
        (images / "box.tar").write_bytes(tar_of([*busybox_layer(), file("answer", answer)]))

    (images := simclock.folder / "images").mkdir()
    build("fresh")
    if form == "scenario":
        study = simclock.run({"duration": "1s", "guests": {"g": {"image": "images/box.tar", "run": "true"}}}, seeds="1")
    else:
        project = {"services": {"g": {"image": "box", "command": "true"}}, "x-simclock": {"duration": "1s"}}
        study = simclock.run(project, images=images, seeds="1")
    build("fresh")
    simclock("resume", study.dir)
    build("stale")
    assert "box.tar has changed since the study began" in simclock("resume", study.dir, status=2).stderr


def test_a_study_does_not_pass_while_an_assertion_waits_for_a_missing_run(simclock):
    scenario = looking(says(report(False, family="sometimes"))) | {"checks": {"safe": {"antithesis": "g"}}}
    study = simclock.run(scenario, seeds="1..2", status=1)
    shutil.rmtree(study.dir / "seed-2")
    assert "never true" in simclock.run(scenario, seeds="3", out=study.dir, status=1).said


def test_failed_runs_come_first_without_checks(simclock):
    study = simclock.run({"duration": "1s", "guests": {"g": {"run": "test {{seed}} != 2"}}}, seeds="1..3", status=1)
    assert [row["seed"] for row in rows_of(study)] == ["2", "1", "3"]


@pytest.mark.parametrize("flag", ["set", "vary"])
@pytest.mark.parametrize("key", ["guests.g.env.RATE", "guests.g.start", "vars.rate"])
def test_a_flag_for_a_default_that_no_process_takes_is_refused(simclock, flag, key):
    own = {"command": "true", "env": {"RATE": 1}, "start": "1s"}
    scenario = {"duration": "5s", "vars": {"rate": 1}, "guests": {"g": {"run": [own], "env": {"RATE": "{{rate}}"}}}}
    assert "would change nothing" in simclock.run(scenario, status=2, **{flag: f"{key}=2s"}).said
    scenario["guests"]["g"]["run"].append({"command": "true"})
    simclock.run(scenario, **{flag: f"{key}=2s"})


def test_a_key_whose_values_all_give_one_experiment_is_refused(simclock):
    scenario = looking("echo {{n * 0}}") | {"vars": {"n": 1}}
    assert "the same experiment" in simclock.run(scenario, vary="vars.n=1..3", status=2).said


def test_a_failure_with_pinned_guests_is_repeated_and_shrunk(simclock):
    server = {"run": "sleep 99", "expect": "running", "count": 2, "host": 1, "members": {"b1": {"host": 2}}}
    scenario = {
        "duration": "6s",
        "guests": {"a": {"run": "ping -c 1 -W 1 b0", "start": "2s"}, "b": server},
        "events": [{"at": "1s", "partition": ["a", "b"]}, {"at": "1s", "pause": "a", "for": "10ms"}],
    }
    study = simclock.run(scenario, hosts=3, seeds="1", status=1)
    command = next(line for line in study.said.splitlines() if line.strip().startswith("simclock run"))
    assert rows_of(study)[0]["digest"] in simclock(*shlex.split(command)[1:], status=1).stdout
    assert "pause" not in simclock("shrink", study.dir / "seed-1", out="smallest.yaml", cores=8).stdout
    assert "ping exited" in simclock("run", "smallest.yaml", status=1).stderr


def test_a_state_cannot_be_saved_before_the_one_that_it_comes_from(simclock):
    simclock.run(looking("true"), until="1s", save="state")
    assert "must be later" in simclock.run(looking("true"), until="1s", save="next", status=2, **{"from": "state"}).said


def test_a_run_that_is_interrupted_as_it_starts_has_not_failed(simclock):
    scenario = simclock.scenario_file(looking("true"))
    with scenario.open() as file:
        with simclock.held_at(1):
            study = simclock.start(scenario, seeds="1..2", cores=4096)
            wait_for((study.dir / "seed-1/hosts.json").exists, "the first run")
            # A lease holds the second run as it opens its scenario.
            fcntl.fcntl(file, fcntl.F_SETSIG, signal.SIGURG)
            fcntl.fcntl(file, fcntl.F_SETLEASE, fcntl.F_WRLCK)
        wait_for(lambda: fcntl.fcntl(file, fcntl.F_GETLEASE) != fcntl.F_WRLCK, "the second run")
        study.process.send_signal(signal.SIGINT)
        study.wait(status=1)
    assert 'failures="0" skipped="1"' in (study.dir / "junit.xml").read_text()


def napping(bound):
    return {
        "duration": "9s",
        "guests": {"c": shell("sleep {{seed}}; echo slept={{seed}}")},
        "metrics": {"slept": {"match": "slept=(.*)"}},
        "checks": {"short": {"metric": "slept", "at_most": bound}},
    }


def test_added_runs_do_not_speak_for_earlier_ones_that_have_not_ended(simclock):
    scenario = simclock.scenario_file(napping(2))
    with simclock.held_at(1):
        study = simclock.start(scenario, seeds="3")
        wait_for((study.dir / "seed-3/progress.jsonl").exists, "the run")
        study.process.send_signal(signal.SIGINT)
        study.wait(status=1)
    assert "No verdict yet" in simclock("run", scenario, seeds="1", out=study.dir, status=1).stdout
    assert "No verdict yet" in simclock("status", study.dir).stdout
    simclock("resume", study.dir, status=1)
    assert "Verdict: failed\n  short failed in 1 of 2 runs" in simclock("status", study.dir).stdout


def test_added_runs_do_not_speak_for_earlier_ones_that_are_damaged(simclock):
    scenario = simclock.scenario_file(napping(2))
    study = simclock.run(scenario, seeds="1")
    assert "Verdict: passed" in simclock("status", study.dir).stdout
    (study.dir / "seed-1/guests/c/stdout").unlink()
    assert "does not hold its results" in simclock("run", scenario, seeds="2", out=study.dir, status=1).stderr


def test_a_copy_of_one_run_does_not_stand_for_another(simclock):
    study = simclock.run(napping(1), seeds="1..2", status=1)
    shutil.rmtree(study.dir / "seed-2")
    shutil.copytree(study.dir / "seed-1", study.dir / "seed-2")
    assert "holds the same run as" in simclock("resume", study.dir, status=1).stdout


def test_a_study_notices_a_rule_that_is_added_beside_its_checker(simclock, shared):
    (shared / "check").write_text(f"test ! -e {shared}/rule && touch {shared}/rule\n")
    scenario = {"duration": "1s", "guests": {"c": shell("true")}, "checks": {"all": {"command": f"sh {shared}/check"}}}
    assert "all failed in 1 of 1 runs" in simclock.run(scenario, seeds="1", status=1).said


def test_a_checkers_log_is_no_input(simclock):
    (simclock.folder / "log").write_text("old\n")
    checks = {"all": {"command": ["sh", "-c", "echo $1 >>$0", "log"]}}
    study = simclock.run({"duration": "1s", "guests": {"c": shell("true")}, "checks": checks}, seeds="1..2")
    simclock("resume", study.dir)


@pytest.mark.parametrize("source", ["another study", "a single run", "another point", "an unfinished run"])
def test_a_run_that_the_study_did_not_make_there_is_never_taken(simclock, source):
    study = simclock.run(napping(1), seeds="1..2", status=1)
    shutil.rmtree(study.dir / "seed-2")
    if source == "an unfinished run":
        with simclock.held_at(1):
            other = simclock.start(napping(2), seeds="2")
            wait_for(lambda: any(line["virtual_ns"] > 0 for line in read_progress(other.dir / "seed-2")), "the run")
            other.process.send_signal(signal.SIGINT)
            stranger = other.wait(status=1).dir / "seed-2"
    elif source == "another study":
        stranger = simclock.run(napping(2), seeds="2").dir / "seed-2"
    else:
        stranger = simclock.run(napping(2), seed=2).dir if source == "a single run" else study.dir / "seed-1"
    stranger.rename(study.dir / "seed-2")
    assert "did not make there" in simclock("resume", study.dir, status=1).stdout
    simclock("collect", study.dir / "seed-2")
    simclock("report", study.dir)
    assert {row["seed"]: row["verdict"] for row in rows_of(study)}["2"] == "failed"
    assert "Verdict: failed" in simclock("status", study.dir).stdout
    shutil.rmtree(study.dir / "seed-2")
    assert "slept is 2, and must be at most 1" in simclock("resume", study.dir, status=1).stdout


def test_a_study_knows_its_runs_after_a_move_a_collect_a_resume_and_more_runs(simclock):
    scenario = simclock.scenario_file(napping(9))
    with simclock.held_at(1.5):
        study = simclock.start(scenario, seeds="1..2", cores=4096)
        wait_for(lambda: any(line["virtual_ns"] > 0 for line in read_progress(study.dir / "seed-2")), "the second run")
        study.process.send_signal(signal.SIGINT)
        study.wait(status=1)
    moved = study.dir.rename(simclock.folder / "moved")
    next(moved.glob("seed-1/records/*.tape")).unlink()
    simclock("collect", moved / "seed-1")
    simclock("resume", moved)
    assert [row["verdict"] for row in rows_of(simclock.run(scenario, seeds="3", out=moved))] == ["passed"] * 3
