"""`status` and usage.json say where the wall time went."""

import json
import re
import signal
import subprocess

import pytest

from support.harness import SIMCLOCK, wait_for

ONE_HOG = {
    "duration": "2s",
    "guests": {
        "hog": {"run": ["perl", "-e", "$n++ while 1"], "expect": "running"},
        "sleeper": {"count": 3, "run": "sleep 9", "expect": "running"},
    },
}


def wall_time(run):
    return json.loads((run.dir / "usage.json").read_text())["wall_time"]


def largest(seconds):
    return max(seconds, key=seconds.get)


@pytest.mark.parametrize("hosts", [1, 2, 5])
def test_a_computing_guest_is_named_and_the_causes_add_up(simclock, hosts):
    run = simclock.run(ONE_HOG, hosts=hosts, cores=1)
    by_cause, by_guest = wall_time(run)["by_cause"], wall_time(run)["by_guest"]
    assert sum(by_cause.values()) == pytest.approx(run.progress[-1]["wall_seconds"], abs=1e-3)
    assert largest(by_guest) == "hog"
    assert largest({cause: by_cause.get(cause, 0) for cause in ("programs", "kernel", "network")}) == "programs"
    said = simclock("status", run.dir).stdout
    assert "wall time went to: " in said and "programs " in said and "most of it: hog " in said


def test_progress_says_what_each_hosts_workers_and_cores_did(simclock):
    run = simclock.run(ONE_HOG, hosts=2, cores=1, set=["guests.hog.host=1", "guests.sleeper.host=0"])
    told = [line["hosts"] for line in run.progress if "hosts" in line]

    def total(host, part, key):
        return sum(hosts[host][part].get(key, 0) for hosts in told if host in hosts)

    def busy(host):
        return sum(sum(hosts[host]["busy"]) for hosts in told if host in hosts)

    assert total("host1", "workers", "programs") > total("host0", "workers", "programs")
    assert total("host0", "workers", "other_hosts") > total("host1", "workers", "other_hosts")
    assert run.progress[-1]["wall_seconds"] > busy("host1") > busy("host0")
    assert total("host1", "cores", "busy") > total("host1", "cores", "agent") > 0


@pytest.mark.parametrize("hosts", [2, 5])
def test_a_log_of_steps_changes_nothing_and_its_critical_path_is_the_hogs(simclock, monkeypatch, tmp_path, hosts):
    short = {"duration": "200ms", "set": ["guests.hog.host=1", "guests.sleeper.count=4"], "hosts": hosts, "cores": 1}
    plain = simclock.run(ONE_HOG, **short)
    (steps := tmp_path / "steps").mkdir()
    monkeypatch.setenv("SIMCLOCK_STEPS", str(steps))
    run = simclock.run(ONE_HOG, **short)
    assert run.digest == plain.digest
    said = subprocess.check_output([SIMCLOCK.with_name("replay-steps"), steps], text=True)
    measured, replayed = (float(re.search(rf"{row}\s+([0-9.]+)", said)[1]) for row in ("on the path", "between hosts"))
    assert 0 < replayed <= measured + 0.01 <= run.summary["wall_seconds"]
    heads, guests = (line.split() for line in said.split("The critical path, in seconds")[1].splitlines()[:2])
    assert max(zip(map(float, guests[2:]), heads[1:]))[1] == "host1"


def test_a_forked_childs_code_counts_as_the_programs(simclock):
    run = simclock.run(ONE_HOG, set="guests.hog.run=[perl, -e, 'wait if fork; $n++ while 1']")
    by_cause = wall_time(run)["by_cause"]
    assert by_cause["programs"] > by_cause.get("switching", 0) + by_cause.get("kernel", 0)


def test_the_account_is_live_and_goes_on_through_a_resume(simclock):
    with simclock.held_at(1.5):
        run = simclock.start(ONE_HOG, hosts=2)
        wait_for(
            lambda: any("hog" in line.get("wall_time", {}).get("by_guest", {}) for line in run.progress), "an account"
        )
        assert "the rest of its duration takes " in simclock("status", run.dir).stdout
        run.process.send_signal(signal.SIGKILL)
        run.process.wait()
    assert "hog " in simclock("status", run.dir).stdout
    resumed = simclock.start_resume(run.dir).wait()
    by_cause = wall_time(resumed)["by_cause"]
    assert by_cause["recovering"] > 0
    assert sum(by_cause.values()) == pytest.approx(resumed.progress[-1]["wall_seconds"], abs=1e-3)
