"""Copies of a results folder that are made while its run goes on, and a second look at a run."""

import json
import shutil
import signal
import subprocess

import pytest
import yaml

from support.harness import wait_for
from support.local_cluster import start_cluster
from support.talkers import talkers


def await_saved_until(run, seconds):
    summary = run.dir / "summary.json"
    wait_for(lambda: summary.exists() and run.summary["saved_until_ns"] >= seconds * 1e9, "saved records")


def test_a_backup_of_hard_links_stays_as_it_was(simclock):
    def contents():
        return {file: file.read_bytes() for file in backup.rglob("*") if file.is_file()}

    backup = simclock.folder / "backup"
    with simclock.held_at(1) as gate:
        run = simclock.start(talkers(), hosts=2, checkpoint_every="1h")
        await_saved_until(run, 1)
        subprocess.run(["cp", "-al", run.dir, backup], capture_output=True)
        # No write that began before the backup is then still under way.
        gate.move_to(2 * 10**9)
        await_saved_until(run, 2)
        before = contents()
    run.wait()
    assert any(file.suffix == ".outline" for file in before)
    assert [file.name for file, text in contents().items() if text != before[file]] == []


def test_a_copy_whose_tapes_are_older_than_its_manifest_reads_as_far_as_they_go(simclock):
    guests = {"count": 2, "host": "{{index}}", "expect": "running", "run": "ping -n -i 0.03 g{{1 - index}}"}
    scenario = {"duration": "4s", "guests": {"g": {**guests, "access": {"latency": "60ms"}}}}
    copy = simclock.folder / "copy"
    with simclock.held_at(1.5) as gate:
        run = simclock.start(scenario, hosts=2, checkpoint_every="1h")
        await_saved_until(run, 1)
        early_summary = (run.dir / "summary.json").read_bytes()
        subprocess.run(["cp", "-a", run.dir, copy], capture_output=True)
        gate.move_to(3 * 10**9)
        await_saved_until(run, 2.5)
        run.process.kill()
        run.wait(None)
    shutil.copy(run.dir / "records/manifest.json", copy / "records")
    (copy / "summary.json").write_bytes(early_summary)
    tape = min(copy.glob("records/*.tape"))
    original = run.dir / "records" / tape.name
    tape.write_bytes(original.read_bytes()[: tape.stat().st_size + 20])
    (copy / "guests/g0/stdout").write_text(run.stdout("g0")[:100])
    for verb in "logs", "trace":
        part = simclock(verb, copy)
        assert "copied while its run went on" in part.stderr
        settled = [line for line in part.stdout.splitlines() if "in_flight" not in line]
        assert len(settled) > 40 and simclock(verb, run.dir).stdout.splitlines()[: len(settled)] == settled
    simclock("verify", copy)
    shutil.copy(run.dir / "summary.json", copy)
    assert "this copy's records go only up to" in simclock("verify", copy, status=1).stdout
    # In the folder that the run itself wrote, the same is damage.
    shutil.copy(tape, original)
    assert "cut short" in simclock("trace", run.dir, status=1).stderr


@pytest.mark.parametrize("spelling", ["{}/", "./{}", "data0/runs/{}/."])
def test_a_run_has_one_id_however_it_is_spelt(simclock, spelling):
    cluster = start_cluster(simclock, simclock.folder, 2)
    run = simclock.run(talkers(1), cluster=cluster)
    name = run.summary["run"]
    simclock("collect", run.dir, run=spelling.format(name))
    simclock("collect", "new", cluster=cluster, run=spelling.format(name))
    assert json.loads((simclock.folder / "new/summary.json").read_text())["run"] == name
    assert "names no run" in simclock("collect", "other", cluster=cluster, run=".", status=2).stderr


def test_collect_names_the_hosts_that_it_lacks_and_takes_back_its_finding(simclock):
    cluster = start_cluster(simclock, simclock.folder, 3)
    scenario = talkers()
    del scenario["guests"]["g1"]
    with simclock.held_at(1):
        run = simclock.start(scenario, cluster=cluster)
        await_saved_until(run, 1)
        run.process.send_signal(signal.SIGINT)
        name = run.wait(1).summary["run"]
    (other := simclock.folder / "other").mkdir()
    strangers = yaml.safe_load(start_cluster(simclock, other, 2).read_text())["hosts"]
    mixed = yaml.safe_load(cluster.read_text())
    for host in range(3):
        if any(simclock.folder.glob(f"data{host}/runs/*/records/*-host0.log")):
            mixed["hosts"][host] = strangers.pop()
    said = simclock("collect", "new", cluster=simclock.scenario_file(mixed), run=name, status=1).stderr
    assert "could not be used" in said and said.count("key") == 2
    simclock("collect", "new", cluster=cluster)
    summary = json.loads((simclock.folder / "new/summary.json").read_text())
    assert (summary["status"], summary["saved_until_ns"], summary["copies"]) == ("interrupted", 10**9, 2)
    assert "gone" not in json.dumps(summary)
