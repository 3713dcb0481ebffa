"""Other users of the machine cannot read what guests were sent, printed or left."""

import os

import pytest

from support.small_scenarios import SHADOW

SECRET = "not-a-real-secret"


@pytest.fixture(autouse=True)
def usual_umask():
    before = os.umask(0o022)
    yield
    os.umask(before)


def files_open_to_others(folder):
    for entry in folder.iterdir():
        if entry.is_dir() and entry.stat().st_mode & 0o011:
            yield from files_open_to_others(entry)
        elif entry.is_file() and entry.stat().st_mode & 0o044:
            yield entry


def leaks(folder):
    return [file for file in files_open_to_others(folder) if SECRET.encode() in file.read_bytes()]


@pytest.mark.parametrize("seeds", [None, "1"])
def test_nothing_that_a_guest_had_is_open_to_others(simclock, seeds):
    (simclock.folder / "key").write_text(SECRET + "\n")
    (simclock.folder / "key").chmod(0o600)
    (out := simclock.folder / "out").mkdir()
    simclock.run(
        {"duration": "1s", "guests": {"a": {"run": "cat key", "files": ["key"]}}}, out=out, hosts=2, seeds=seeds
    )
    results = out / "seed-1" if seeds else out
    simclock("report", results)
    assert SECRET in (results / "report.html").read_text()
    assert leaks(out) == [] and results / "summary.json" in files_open_to_others(out)


def test_nor_is_a_state_that_was_saved_apart_and_no_guest_is_sent_it(simclock):
    scenario = {"duration": "3s", "guests": {"a": {"run": f"sh -c 'echo {SECRET} > token; sleep 2'"}}}
    simclock.run(scenario, until="1s", save="state", hosts=2)
    state = simclock.folder / "state"
    assert list(state.glob("agents/host1/runs/*/checkpoints/*/*"))
    assert [file for file in files_open_to_others(state) if file.name != "summary.json"] == []
    spy = {"files": ["state"], "run": "sh -c 'find state -type f; true'"}
    seen = simclock.run({"duration": "3s", "guests": {"spy": spy}}).stdout("spy")
    assert "summary.json" in seen and "/runs/" not in seen


def test_nor_is_shadows_layout(simclock):
    run = simclock.run(SHADOW.replace("hello", SECRET))
    assert SECRET in (run.dir / "hosts/server/echo.1000.stdout").read_text() and leaks(run.dir) == []


def test_a_run_that_its_owner_has_shared_stays_so(simclock):
    run = simclock.run({"duration": "1s", "guests": {"a": {"run": f"echo {SECRET}"}}})
    for name in "records", "guests":
        (run.dir / name).chmod(0o755)
    simclock("collect", run.dir)
    simclock("report", run.dir)
    assert {run.dir / "guests/a/stdout", run.dir / "report.html"} <= set(leaks(run.dir))
