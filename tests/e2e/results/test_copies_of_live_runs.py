"""A copy that is made file by file while a run goes on has some files from before its end, and some from after."""

import shutil

import pytest

from support.harness import wait_for

SCENARIO = {
    "duration": "10s",
    "guests": {"a": {"run": ["sh", "-c", "ping -c 20 -i 0.1 b; echo kept > left"]}, "b": {"run": "sleep 3"}},
}


def copy_with_early(simclock, part):
    """Returns the completed run, and a copy whose `part` is from mid-run."""
    early, copy = simclock.folder / "early", simclock.folder / "copy"
    early.mkdir()
    with simclock.held_at(1):
        run = simclock.start(SCENARIO)
        wait_for(lambda: (run.dir / "guests/a/stdout").exists() and run.stdout("a"), "the first output")
        for file in (run.dir / "records/manifest.json", run.dir / "guests/a/stdout", *run.dir.glob("records/*.tape")):
            shutil.copy(file, early)
    shutil.copytree(run.wait().dir, copy)
    for file in copy.glob(part):
        shutil.copy(early / file.name, file)
    return run, copy


@pytest.mark.parametrize("part", ["records/manifest.json", "records/*.tape", "guests/a/stdout"])
def test_resume_does_not_pass_off_part_of_the_results_as_all(simclock, part):
    run, copy = copy_with_early(simclock, part)
    assert "does not hold its results" in simclock("resume", copy, status=1).stderr
    assert (copy / "summary.json").read_text() == (run.dir / "summary.json").read_text()
    simclock("collect", copy)
    assert "does not hold" not in simclock("resume", copy).stderr
    assert run.digest in simclock("verify", copy).stdout


def test_nor_does_resume_of_a_study(simclock):
    simclock("run", simclock.scenario_file(SCENARIO), seeds="1..2", cores=1, out="study")
    for tape in simclock.folder.glob("study/seed-2/records/*.tape"):
        tape.unlink()
    assert "seed-2 does not hold its results" in simclock("resume", "study", status=1).stderr
    simclock("collect", "study/seed-2")
    simclock("resume", "study")
