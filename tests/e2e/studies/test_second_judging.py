"""A study that judges its runs again, or is asked again for its verdict, says no more than it knows."""

import json
import os
import shutil

import pytest

from support.images import busybox_layer, tar_of
from support.local_cluster import start_cluster
from support.printing import shell
from support.tables import rows_of


def judged_by(simclock, script):
    """The checker has a folder to itself, and may leave files in the one above."""
    (home := simclock.folder / "home").mkdir()
    (home / "check").write_text(script)
    scenario = {"duration": "1s", "guests": {"g": shell("true")}, "checks": {"safe": {"command": "/bin/sh check"}}}
    return simclock.scenario_file(scenario).rename(home / "scenario.yaml")


def program(path, script):
    path.parent.mkdir(exist_ok=True)
    path.write_text("#!/bin/sh\n" + script)
    path.chmod(0o755)


def verdicts(study):
    return [row["verdict"] for row in rows_of(study)]


def assert_in_doubt(simclock, study, why):
    assert why in simclock("resume", study.dir, status=1).stderr
    for _ in range(2):
        assert why in (study.dir / "junit.xml").read_text() and 'errors="1"' in (study.dir / "junit.xml").read_text()
        assert "Verdict: inconclusive" in simclock("status", study.dir).stdout
        simclock("report", study.dir)


def assert_passes(simclock, study):
    simclock("resume", study.dir)
    assert "<error" not in (study.dir / "junit.xml").read_text()
    assert "inconclusive" not in simclock("status", study.dir).stdout


@pytest.mark.parametrize("limit", ["jobs", "cores"])
def test_checkers_run_no_more_at_once_than_their_runs_did(simclock, limit):
    scenario = judged_by(simclock, "mkdir ../alone && sleep 0.2 && rmdir ../alone")
    allowed = os.sched_getaffinity(0)
    os.sched_setaffinity(0, {max(allowed)} if limit == "cores" else allowed)
    try:
        study = simclock.run(scenario, seeds="1..3", cores=1, jobs=1 if limit == "jobs" else None)
        simclock("resume", study.dir)
    finally:
        os.sched_setaffinity(0, allowed)


def test_a_checker_that_changes_its_mind_does_not_pass_until_it_is_seen_to_change(simclock):
    scenario = judged_by(simclock, "test -e ../content")
    study = simclock.run(scenario, seeds="1", status=1)
    (simclock.folder / "content").touch()
    for _ in range(2):
        assert "before its command exited with 1" in simclock("resume", study.dir, status=1).stdout
        assert verdicts(study) == ["inconclusive"]
        simclock("verify", study.dir / "seed-1")
    scenario.with_name("check").touch()
    simclock("resume", study.dir)


def test_a_checker_on_the_path_is_an_input(simclock, monkeypatch):
    first, second = simclock.folder / "first", simclock.folder / "second"
    monkeypatch.setenv("PATH", f"{first}:{second}:{os.environ['PATH']}")
    program(second / "audit", "true")
    scenario = {"duration": "1s", "guests": {"g": shell("true")}, "checks": {"safe": {"command": "audit"}}}
    study = simclock.run(scenario, seeds="1")
    program(first / "audit", "exit 0")
    assert_in_doubt(simclock, study, "'audit' names another file")
    (first / "audit").unlink()
    assert_passes(simclock, study)


def test_another_shells_checker_leaves_the_verdicts_alone(simclock, monkeypatch):
    program(simclock.folder / "own/audit", "true")
    program(simclock.folder / "other/audit", "false")
    scenario = {"duration": "1s", "guests": {"g": shell("true")}, "checks": {"safe": {"command": "audit"}}}
    monkeypatch.setenv("PATH", f"{simclock.folder}/own:{os.environ['PATH']}")
    study = simclock.run(scenario, seeds="1")
    with monkeypatch.context() as other_shell:
        other_shell.setenv("PATH", f"{simclock.folder}/other:{os.environ['PATH']}")
        assert_in_doubt(simclock, study, "'audit' names another file")
    assert_passes(simclock, study)


def test_a_checker_that_was_not_found_may_pass_later(simclock):
    scenario = judged_by(simclock, "../audit")
    study = simclock.run(scenario, seeds="1", status=1)
    program(simclock.folder / "audit", "true")
    assert_passes(simclock, study)


def test_a_checker_on_the_path_that_changes_in_the_last_run_judges_again(simclock, monkeypatch):
    (home := simclock.folder / "home").mkdir()
    tools = simclock.folder / "tools"
    monkeypatch.setenv("PATH", f"{tools}:{os.environ['PATH']}")
    program(tools / "audit", f"mv {tools}/next {tools}/audit")
    program(tools / "next", "false")
    scenario = {"duration": "1s", "guests": {"g": shell("true")}, "checks": {"safe": {"command": "audit"}}}
    study = simclock.run(simclock.scenario_file(scenario).rename(home / "scenario.yaml"), seeds="1", status=1)
    assert verdicts(study) == ["failed"]


def test_a_finished_study_does_not_pass_with_another_value_of_a_variable(simclock, monkeypatch):
    (images := simclock.folder / "images").mkdir()
    (images / "box.tar").write_bytes(tar_of(busybox_layer()))
    project = {"services": {"g": {"image": "box", "command": "echo ${TAG}"}}, "x-simclock": {"duration": "1s"}}
    monkeypatch.setenv("TAG", "1")
    study = simclock.run(project, images="images", seeds="1")
    monkeypatch.setenv("TAG", "2")
    assert_in_doubt(simclock, study, "$TAG is not what it was")
    monkeypatch.setenv("TAG", "1")
    assert_passes(simclock, study)


def test_a_study_that_uses_pwd_goes_on_from_another_folder(simclock, monkeypatch):
    (images := simclock.folder / "images").mkdir()
    (images / "box.tar").write_bytes(tar_of(busybox_layer()))
    project = {"services": {"g": {"image": "box", "command": "echo ${PWD}"}}, "x-simclock": {"duration": "1s"}}
    monkeypatch.setenv("PWD", str(simclock.folder))
    study = simclock.run(project, images="images", seeds="1..2")
    shutil.rmtree(study.dir / "seed-2")
    monkeypatch.setenv("PWD", str(study.dir))
    monkeypatch.setattr(simclock, "folder", study.dir)
    assert_passes(simclock, study)


def test_added_runs_do_not_pass_with_a_changed_file_that_only_earlier_ones_read(simclock):
    for name in "ab":
        (simclock.folder / name).write_text("old")
    scenario = {"duration": "1s", "vars": {"n": "a"}, "guests": {"g": {"run": "true", "files": ["{{n}}"]}}}
    study = simclock.run(file := simclock.scenario_file(scenario), vary="vars.n=a")
    (simclock.folder / "a").write_text("new")
    assert "/a has changed" in simclock.run(file, vary="vars.n=b", out=study.dir, status=1).said


def test_a_study_is_in_doubt_while_no_host_tells_of_its_files(make_rig, simclock):
    rig = make_rig(1)
    study = rig.start({"duration": "1s", "guests": {"g": shell("true")}}, seeds="1").wait()
    rig.kill_agent(0)
    assert "no host says" in rig.resume(study.dir, cluster=None).wait(status=1).said
    assert 'errors="1"' in (study.dir / "junit.xml").read_text()
    rig.start_agent(0)
    rig.resume(study.dir, cluster=None).wait()


def test_a_study_with_a_damaged_run_is_in_doubt(simclock):
    study = simclock.run({"duration": "1s", "guests": {"g": shell("echo word")}}, seeds="1")
    (study.dir / "seed-1/guests/g/stdout").unlink()
    assert_in_doubt(simclock, study, "does not hold its results")
    simclock("collect", study.dir / "seed-1")
    assert_passes(simclock, study)


def test_added_runs_keep_the_columns_of_earlier_ones(simclock):
    scenario = simclock.scenario_file({"duration": "1s", "guests": {"g": shell("echo a=1; echo b=2")}})
    study = simclock.run(scenario, vary="metrics={a: {match: 'a=(.*)'}}")
    simclock.run(scenario, vary="metrics={b: {match: 'b=(.*)'}}", out=study.dir)
    assert [(row["a"], row["b"]) for row in rows_of(study)] == [("1", ""), ("", "2")]


@pytest.mark.parametrize("cut, is_used", [([2, 3, 4], False), ([2], True)])
def test_a_state_is_lent_only_to_hosts_that_reach_it(simclock, make_rig, cut, is_used):
    rig = make_rig(5)
    scenario = {"duration": "2s", "guests": {"g": shell("sleep 1.5; echo woke")}}
    rig.start(scenario, until="1s", save="state", cluster=rig.cluster_file([0, 1])).wait()
    rig.split([0, 1], cut)
    run = rig.start(scenario, cluster=rig.cluster_file([2, 3, 4]), **{"from": "state"}).wait()
    assert ("goes on from the saved state" if is_used else "cannot reach those that have it") in run.said
    assert run.stdout("g") == "woke\n"


def test_checkers_that_write_in_their_folder_overturn_no_failure_side_by_side(simclock):
    # It fails only if it has its scratch file to itself.
    scenario = judged_by(simclock, 'echo "$1" >scratch; sleep 0.3; test "$(cat scratch)" != "$1"')
    study = simclock.run(scenario, seeds="1", cores=1, status=1)
    simclock.run(scenario, seeds="2", out=study.dir, cores=1, status=1)
    simclock.run(scenario, seeds="3", out=study.dir, cores=1, status=1)
    assert verdicts(study) == ["failed"] * 3


@pytest.mark.parametrize("lost", ["records", "."])
def test_resume_makes_the_missing_copies_of_a_completed_run(make_rig, lost):
    rig = make_rig(2)
    study = rig.start({"duration": "1s", "guests": {"g": shell("echo word")}}, seeds="1").wait()
    rig.kill_agent(1)
    [folder] = rig.data(1).glob("runs/*/")
    shutil.rmtree(folder / lost)
    assert rig.collect(study.dir / "seed-1").wait().summary["copies"] == 1
    rig.start_agent(1)
    rig.resume(study.dir, cluster=None).wait()
    assert json.loads((study.dir / "seed-1/summary.json").read_text())["copies"] == 2
    rig.kill_agent(0)
    assert rig.collect(study.dir.with_name("again"), run=folder.name).wait().stdout("g") == "word\n"


def test_a_run_that_is_past_mending_keeps_no_other_from_its_copies(make_rig):
    rig = make_rig(2)
    study = rig.start({"duration": "1s", "guests": {"g": shell("date > left")}}, seeds="1..2", host_timeout="1s").wait()
    rig.kill_agent(1)
    first, second = (rig.collect(study.dir / name).wait() for name in ("seed-1", "seed-2"))
    assert second.summary["copies"] == 1
    for host in rig.hosts:
        shutil.rmtree(rig.data(host) / "runs" / first.summary["run"])
    assert "copies of 1 more of the runs were not tried" in rig.resume(study.dir, cluster=None).wait().said
    rig.start_agent(1)
    assert "seed 1 cannot be made" in rig.resume(study.dir, cluster=None).wait().said
    assert second.summary["copies"] == 2


def test_a_checker_may_be_mended_by_removing_a_file(simclock):
    scenario = judged_by(simclock, "test ! -e rule")
    scenario.with_name("rule").touch()
    study = simclock.run(scenario, seeds="1", status=1)
    scenario.with_name("rule").unlink()
    simclock("resume", study.dir)
    assert (study.dir / ".watched-files").stat().st_mode & 0o077 == 0


def test_neither_an_earlier_removal_nor_a_scratch_file_excuses_a_failure(simclock):
    scenario = judged_by(simclock, "test -e ../content")
    scenario.with_name("rule").touch()
    study = simclock.run(scenario, seeds="1", status=1)
    scenario.with_name("rule").unlink()
    simclock("resume", study.dir, status=1)
    scenario.with_name("scratch").touch()
    scenario.with_name("scratch").unlink()
    (simclock.folder / "content").touch()
    simclock("resume", study.dir, status=1)
    assert verdicts(study) == ["inconclusive"]


def test_a_study_needs_no_folder_that_it_was_only_begun_in(simclock, monkeypatch):
    (box := simclock.folder / "box.tar").write_bytes(tar_of(busybox_layer()))
    project = {"services": {"g": {"image": "box", "command": "true"}}, "x-simclock": {"duration": "1s"}}
    file, study = simclock.scenario_file(project), simclock.folder / "study"
    (desk := simclock.folder / "desk").mkdir()
    with monkeypatch.context() as at_desk:
        at_desk.setattr(simclock, "folder", desk)
        simclock("run", file, "--images", "..", "--seeds", "1..2", "--out", study)
    shutil.rmtree(desk)
    simclock("resume", study)
    shutil.rmtree(study / "seed-2")
    simclock("resume", study)
    box.write_bytes(b"")
    assert "box.tar has changed" in simclock("resume", study, status=2).stderr


def test_a_studys_runs_find_their_key_without_the_folder_that_it_was_begun_in(simclock, monkeypatch):
    cluster = start_cluster(simclock, simclock.folder, 2)
    cluster.write_text(cluster.read_text().replace(f"{simclock.folder}/key", "key"))
    file = simclock.scenario_file({"duration": "1s", "guests": {"g": shell("true")}})
    (desk := simclock.folder / "desk").mkdir()
    with monkeypatch.context() as at_desk:
        at_desk.setattr(simclock, "folder", desk)
        simclock("run", file, cluster=f"../{cluster.name}", seeds="1", out="../study")
    shutil.rmtree(desk)
    simclock("collect", "study/seed-1")
    simclock("discard", "study", yes=True)
