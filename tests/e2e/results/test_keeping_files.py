"""No command loses what guests left, or harms a file that is not its own."""

import errno
import os
import shutil
import signal
import subprocess

import pytest

from support.disk_faults import DiskFault
from support.harness import Run, wait_for
from support.small_scenarios import HELLO, SHADOW


def beside_a_good_guest(guest):
    return {"duration": "10s", "guests": {"good": {"run": ["sh", "-c", "echo 42 >answer"]}, "odd": guest}}


def find(folder, *words):
    return subprocess.run(["find", ".", *words], cwd=folder, capture_output=True, text=True, check=True).stdout


@pytest.mark.parametrize(
    "levels, name, top", [(30, "d" * 240, "d" * 240), (300, "d" * 240, "simclock-deep.1")], ids=["deep", "deeper"]
)
def test_folders_of_any_depth_reach_the_results(simclock, levels, name, top):
    nest = f"mkdir('{name}'), chdir('{name}') for 1..{levels}; open F, '>bottom'; print F 'found'"
    run = simclock.run(beside_a_good_guest({"run": ["perl", "-e", nest]}), hosts=2)
    simclock("collect", run.dir)
    run.verify()
    assert (run.files("good") / "answer").read_text() == "42\n"
    assert find(run.files("odd") / top, "-name", "bottom", "-printf", "%s") == "5"


def test_a_crash_leaves_a_folder_of_that_name_alone(simclock):
    crash = "mkdir simclock-crash.$$; echo mine >simclock-crash.$$/core; kill -ABRT $$"
    run = simclock.run(beside_a_good_guest({"run": ["sh", "-c", crash], "expect": "any"}))
    run.verify()
    mine, dumped = sorted(run.files("odd").iterdir())
    assert (mine / "core").read_text() == "mine\n" and (dumped / "core").read_bytes().startswith(b"\x7fELF")


def test_a_name_that_no_file_can_have_is_refused(simclock):
    guest = {"run": "true", "files": {"n" * 256: "/etc/passwd"}}
    assert "at most 255 bytes" in simclock.run(beside_a_good_guest(guest), status=2).said


def test_a_file_that_the_results_cannot_hold_fails_the_run_and_costs_no_other(simclock):
    scenario = simclock.scenario_file(beside_a_good_guest({"run": "truncate -s 100G vast", "keep": "all"}))
    whole = simclock.run(scenario)
    shutil.rmtree(whole.dir / "guests")
    limited = ["sh", "-c", 'trap "" XFSZ; exec prlimit --fsize=1000000000 "$@"', "-"]
    assert simclock.spawn(["collect", whole.dir], limited).wait() == 1
    assert "guests/odd/files/vast could not be written" in whole.summary["reason"]
    assert (whole.files("good") / "answer").read_text() == "42\n" and not list(whole.files("odd").iterdir())
    simclock("collect", whole.dir)
    assert whole.summary["status"] == "completed"
    whole.verify()


def test_collect_removes_nothing_from_shadows_layout(simclock):
    run = simclock.run(SHADOW, hosts=2)
    (run.dir / "hosts/server/notes").write_text("mine")
    simclock("collect", run.dir)
    assert (run.dir / "hosts/server/notes").read_text() == "mine"

    shadows = simclock.fresh_path("shadow.data")
    shutil.copytree(run.dir / "agents", shadows / "agents")
    (shadows / "hosts/server").mkdir(parents=True)
    (shadows / "hosts/server/echo.1000.stdout").write_text("from Shadow")
    for command in "collect", "resume":
        assert "already has hosts/" in simclock(command, shadows, run=run.summary["run"], status=2).stderr
    assert (shadows / "hosts/server/echo.1000.stdout").read_text() == "from Shadow"


def test_shadows_layout_is_synced(simclock):
    fault = DiskFault(simclock).begin("sync", "*", errno.EIO, times=0)
    out = simclock.fresh_path("results")
    Run(simclock, out, ["run", simclock.scenario_file(SHADOW), "--cores=1", "--out", out], fault.wrapper).wait()
    layout = [out / "hosts", out / "hosts/server", out / "hosts/server/echo.1000.stdout"]
    synced = [path for _, path in fault.calls]
    assert set(map(str, layout)) <= set(synced) and synced[-1] == str(out)


def test_a_collect_that_cannot_replace_a_file_leaves_the_guests_files_whole(simclock):
    run = simclock.run(beside_a_good_guest({"run": ["sh", "-c", "mkdir m; touch $(seq 50)"]}), hosts=2)
    busy = 'mount --bind /dev/null "$0" && exec "$@"'
    wrapper = ["unshare", "--user", "--map-root-user", "--mount", "sh", "-c", busy, run.files("odd") / "25"]
    assert simclock.spawn(["collect", run.dir], wrapper).wait() == 1
    assert len(list(run.files("odd").iterdir())) == 51
    simclock("collect", run.dir)
    run.verify()
    assert sorted(path.name for path in run.files("odd").parent.iterdir()) == ["files", "stderr", "stdout"]


def test_links_in_a_results_folder_reach_nothing_outside_it(simclock):
    with simclock.held_at(1):
        run = simclock.start("{duration: 9s, guests: {g: {run: [sh, -c, 'date; sleep 5; date']}}}", hosts=2)
        wait_for(lambda: run.progress and run.progress[-1]["saved_until_ns"], "saved records")
        run.process.send_signal(signal.SIGINT)
        run.wait(status=1)
    hosted = f"agents/host0/runs/{run.summary['run']}"
    places = {path.relative_to(run.dir) for path in run.dir.rglob("*")}
    to_folders = {place for place in places if (run.dir / place).is_dir()} | {f"{hosted}/scratch", "guests/g/files"}
    new_names = ["report.html.partial", "summary.json.partial", "records/manifest.json.next", "guests/g/strace"]
    for place in sorted(map(str, {*places, *to_folders, *new_names})):
        copy, outside = simclock.fresh_path("copy"), simclock.fresh_path("outside")
        shutil.copytree(run.dir, copy)
        (outside / "files").mkdir(parents=True)
        (outside / "thesis").write_text("thesis")
        subprocess.run(["rm", "-rf", copy / place], check=True)
        is_folder = place in map(str, to_folders)
        os.symlink(outside if is_folder else outside / "thesis", copy / place)
        before = find(outside, "-printf", "%p %s %T@\n")
        for command in "report", "collect", "resume":
            simclock(command, copy, status=None)
            assert find(outside, "-printf", "%p %s %T@\n") == before, f"{command} followed {place}"


def test_collect_changes_no_file_that_is_a_hard_link_of_a_guests_output(simclock):
    run = simclock.run(HELLO, hosts=2)
    thesis = simclock.fresh_path("thesis")
    os.link(run.dir / "guests/g/stdout", thesis)
    thesis.write_text("thesis")
    simclock("collect", run.dir)
    assert thesis.read_text() == "thesis" and run.stdout("g") == "hello\n"


def test_resume_changes_no_result_in_a_copy_made_of_hard_links(simclock):
    scenario = {"duration": "5s", "guests": {"g": {"run": ["sh", "-c", "echo one; sleep 3; echo two"]}}}
    with simclock.held_at(2):
        run = simclock.start(scenario, hosts=2, checkpoint_every="50ms")
        wait_for(lambda: any(line["saved_until_ns"] for line in run.progress), "some records")
        run.process.send_signal(signal.SIGINT)
        run.wait(None)
    [tape, *_] = sorted(run.dir.glob("records/*.tape"))
    os.truncate(tape, tape.stat().st_size - 1)
    copy = simclock.fresh_path("copy")
    subprocess.run(["cp", "-al", run.dir, copy], check=True)
    before = {file: file.read_bytes() for file in copy.rglob("*") if file.is_file()}
    simclock("resume", run.dir)
    assert run.stdout("g") == "one\ntwo\n"
    assert [file for file, contents in before.items() if file.read_bytes() != contents] == []


def test_a_live_run_changes_no_result_in_a_copy_made_of_hard_links(simclock):
    scenario = {"duration": "5s", "guests": {"g": {"run": ["sh", "-c", "echo one; sleep 3; echo two"]}}}
    copy = simclock.fresh_path("copy")
    with simclock.held_at(2):
        run = simclock.start(scenario, hosts=2)
        wait_for(lambda: any(line["saved_until_ns"] == 2e9 for line in run.progress), "the gate")
        copy.mkdir()
        for file in [run.dir / "progress.jsonl", run.dir / "guests/g/stdout", *run.dir.glob("records/*.tape")]:
            os.link(file, copy / file.name)
    run.wait().verify()
    assert (copy / "stdout").read_text() == "one\n" and run.stdout("g") == "one\ntwo\n"
    assert [file.name for file in copy.iterdir() if file.stat().st_nlink > 1] == []


def test_shadows_layout_follows_output_that_collect_mends(simclock):
    run = simclock.run(SHADOW, hosts=2)
    theirs = run.dir / "hosts/server/echo.1000.stdout"
    theirs.write_text("wrong")
    simclock("collect", run.dir)
    assert theirs.read_text() == run.stdout("server") == "hello\n"


@pytest.mark.parametrize(
    "name", ["runs.csv", "seeds.csv", "report.html", "inputs.json", "seed-2.log", "seed-2.cluster.yaml"]
)
def test_a_study_replaces_no_file_of_the_users(simclock, name):
    paper = simclock.fresh_path("paper")
    paper.mkdir()
    (paper / name).write_text("mine")
    assert f"{name} is there already" in simclock.run(HELLO, seeds="1..2", out=paper, status=2).said
    assert {path.name: path.read_text() for path in paper.iterdir()} == {name: "mine"}


@pytest.mark.parametrize("summary", [None, "{damaged"])
def test_a_study_sets_aside_a_run_that_it_cannot_resume(simclock, summary):
    study = simclock.run(HELLO, seeds="1..2", hosts=2)
    run = study.dir / "seed-2"
    (run / "notes").write_text("mine")
    (run / "summary.json").write_text(summary) if summary else (run / "summary.json").unlink()
    held = find(run, "-type", "f", "-printf", "%p %s\n")
    assert "seed-2.set-aside-1" in simclock("resume", study.dir).stderr
    assert find(study.dir / "seed-2.set-aside-1", "-type", "f", "-printf", "%p %s\n") == held
    simclock("verify", run)


def test_a_single_run_stays_out_of_a_studys_folder(simclock):
    study = simclock.run(HELLO, seeds="1..2")
    shutil.rmtree(study.dir / "seed-2")
    assert "holds a study" in simclock.run(HELLO, out=study.dir, status=2).said
    assert "kept for a run of the study" in simclock.run(HELLO, out=study.dir / "seed-2", status=2).said
    simclock("resume", study.dir)
