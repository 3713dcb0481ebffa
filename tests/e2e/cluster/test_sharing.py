"""Several runs on one cluster: studies, spares, and commands that know nothing of each other."""

import csv
import json
import signal

from support.harness import wait_for
from support.rig import PORT
from support.shared_hosts import ENDLESS, busy_addresses, one_core_hosts

COUNTING = "{duration: 1h, guests: {g: {run: [sh, -c, 'for i in $(seq 600); do sleep 0.1; echo $i {{seed}}; done']}}}"


def rows_of(study):
    return list(csv.DictReader((study.dir / "runs.csv").open()))


def test_commands_that_start_together_take_different_hosts_and_give_them_back(make_rig):
    rig = one_core_hosts(make_rig, 4)
    runs = [rig.start(ENDLESS, placement="auto") for _ in rig.hosts]
    taken = [wait_for(lambda: busy_addresses(run.dir), "a plan") for run in runs]
    assert len(set.union(*taken)) == 4

    runs[2].process.kill()
    runs[2].process.wait()
    late = rig.start(ENDLESS, placement="auto")
    assert wait_for(lambda: busy_addresses(late.dir), "a plan") == taken[2]


def test_a_spare_gets_guests_only_once_a_host_is_lost(simclock, make_rig):
    rig = make_rig(3)
    first, *spares = [f"{rig.address(host)}:{PORT}" for host in rig.hosts]
    file = simclock.scenario_file({"key_file": str(rig.key), "hosts": [first], "spares": spares})
    run = rig.start(ENDLESS.replace("{run:", "{count: 3, run:"), cluster=file, host_timeout="1s")
    wait_for(lambda: run.progress and run.progress[-1]["saved_until_ns"] > 0, "saved records")
    assert busy_addresses(run.dir) == {first}
    rig.kill_agent(0)
    wait_for(lambda: busy_addresses(run.dir) == set(spares), "the spares to take over")


def test_a_study_fills_the_hosts_that_others_leave(make_rig):
    rig = one_core_hosts(make_rig, 4)
    other = rig.start(ENDLESS, placement="auto")
    taken = wait_for(lambda: busy_addresses(other.dir), "a plan")
    study = rig.start(ENDLESS, placement=None, cores=None, seeds="1..9")
    for seed in 1, 2, 3:
        taken |= wait_for(lambda: busy_addresses(study.dir / f"seed-{seed}"), "a run of the study")
    assert len(taken) == 4
    assert "3 running, 6 waiting" in rig.tool("status", study.dir).stdout


def test_a_study_survives_a_lost_host_and_an_interruption(simclock, make_rig):
    rig = one_core_hosts(make_rig, 4)
    study = rig.start(COUNTING, placement=None, cores=None, seeds="1..10", host_timeout="2s")
    wait_for(lambda: busy_addresses(study.dir / "seed-2"), "the second run")
    rig.kill_agent(1)
    wait_for(lambda: busy_addresses(study.dir / "seed-6"), "the sixth run")
    study.process.send_signal(signal.SIGINT)
    study.wait(status=1)
    rig.resume(study.dir, cluster=None).wait()
    assert [row["digest"] for row in rows_of(study)] == [
        row["digest"] for row in rows_of(simclock.run(COUNTING, seeds="1..10"))
    ]
    for row in rows_of(study):
        assert json.loads((study.dir / row["folder"] / "summary.json").read_text())["copies"] == 2
        simclock("verify", study.dir / row["folder"])
