"""Commands on several machines that share a folder take turns as those on one machine do."""

import subprocess

import pytest

from support.harness import wait_for
from support.local_cluster import start_agent
from support.small_programs import c_source, compile_c

SHORT = {"duration": "1s", "guests": {"g": {"run": "echo hi"}}}
LONG = {"duration": "3s", "guests": {"g": {"run": ["sh", "-c", "for i in $(seq 20); do echo $i; sleep 0.1; done"]}}}


@pytest.fixture
def nfs(simclock, monkeypatch):
    """The folder of the mock's notes."""
    library = compile_c(simclock, c_source("results/nfs_client.c"), "-shared", "-fPIC")
    (notes := simclock.folder / "notes").mkdir()
    monkeypatch.setenv("NFS_NOTES", str(notes))
    monkeypatch.setenv("LD_PRELOAD", str(simclock.folder / library))
    return notes


def await_output(folder):
    wait_for(lambda: (file := folder / "guests/g/stdout").exists() and file.stat().st_size, "output")


def test_another_machine_sees_that_a_run_is_live(simclock, nfs):
    with simclock.held_at(1):
        run = simclock.start(LONG)
        await_output(run.dir)
        assert "interrupted" not in simclock("status", run.dir).stdout
        assert "another simclock command" in simclock("resume", run.dir, status=2).stderr
        run.process.kill()
        run.wait(None)
        wait_for(lambda: "interrupted" in simclock("status", run.dir, status=None).stdout, "the lock to go")
    simclock("resume", run.dir)


def test_another_machine_sees_that_a_study_is_live(simclock, nfs):
    with simclock.held_at(1):
        study = simclock.start(LONG, seeds="1")
        await_output(study.dir / "seed-1")
        assert "No command is running it" not in simclock("status", study.dir).stdout
        assert "another command is running the study" in simclock("resume", study.dir, status=2).stderr
    assert not list(study.wait().dir.glob("**/.lock"))


def test_agents_on_two_machines_do_not_share_a_data_folder(simclock, nfs):
    simclock("keygen", "key")
    assert start_agent(simclock, "data", "key").stdout.readline().startswith(b"Listening")
    second = start_agent(simclock, "data", "key")
    assert second.stdout.readline() == b"" and b"another agent is using" in second.stderr.read()


def test_a_studys_runs_take_turns_at_its_inputs(simclock, nfs):
    (nfs / "hold").write_text("inputs.json.partial")
    (nfs / "pass").touch()  # The study itself writes them first.
    simclock.run(SHORT, seeds="1..2", cores=None)
    assert (nfs / "met").exists()


@pytest.mark.parametrize("seeds, file", [(None, "report.html"), ("1", "runs.csv")])
def test_two_reports_take_turns(simclock, nfs, seeds, file):
    folder = simclock.run(SHORT, seeds=seeds).dir
    (nfs / "hold").write_text(f"{file}.partial")
    first = simclock.spawn(["report", folder])
    wait_for((nfs / "held").exists, "the first report")
    simclock("report", folder)
    assert first.wait() == 0


def test_a_lock_that_fails_is_not_taken_for_held(simclock, nfs):
    ended = simclock.run(SHORT)
    simclock("keygen", "key")
    (nfs / "no-locks").touch()
    for seeds in None, "1":
        assert "No locks available" in simclock.run(SHORT, 2, seeds=seeds).said
    assert "No locks available" in simclock("report", ended.dir, status=1).stderr
    agent = start_agent(simclock, "data", "key")
    assert agent.stdout.readline() == b"" and b"No locks available" in agent.stderr.read()
    ended.verify()


def test_a_copy_by_hard_links_of_a_live_run_has_a_lock_of_its_own(simclock):
    with simclock.held_at(1):
        run = simclock.start(LONG)
        await_output(run.dir)
        subprocess.run(["cp", "-al", run.dir, simclock.folder / "copy"])
        assert (simclock.folder / "copy/.lock").exists()
        assert "interrupted" in simclock("status", "copy", status=None).stdout
    run.wait()
