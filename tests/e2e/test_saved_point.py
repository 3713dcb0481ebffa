"""What is called saved when a commit is cut short, and only some of the hosts are there to be asked."""

import re

from disk_faults import DiskFault
from harness import wait_for
from test_cluster_guards import ENDLESS, TICKERS, killed, saved


def collected_from(rig, run, hosts):
    for host in list(rig.agents):
        rig.kill_agent(host)
    for host in hosts:
        rig.start_agent(host)
    return rig.collect(rig.tool.fresh_path("collected"), run=run.summary["run"]).wait().summary["saved_until_ns"]


def test_collect_shows_nothing_of_a_ledger_that_the_absent_hosts_lack(make_rig):
    rig = make_rig(3)
    faults = [DiskFault(rig.tool).restart_agent(rig, host) for host in (0, 1)]
    scenario = {**ENDLESS, "guests": {"a": {**TICKERS["a"], "cpu": "measured", "host": 2}}}
    run = saved(rig.start(scenario, checkpoint_every="300ms", host_timeout="1h"))
    for fault in faults:
        fault.begin("sync", "*/checkpoints/*/*manifest*")
    wait_for(lambda: all(fault.has_struck for fault in faults), "a checkpoint's ledger")
    instant = max(int(re.search(r"-(\d{19})/", fault.calls[-1][1])[1]) for fault in faults)
    vote = rig.data(2) / "runs" / run.summary["run"] / "vote"
    wait_for(lambda: instant.to_bytes(8, "little") in vote.read_bytes(), "the third host to accept it")
    killed(run)
    assert run.progress[-1]["saved_until_ns"] <= collected_from(rig, run, [2]) == collected_from(rig, run, rig.hosts)


def test_a_host_that_goes_on_alone_calls_nothing_saved_that_the_other_does_not_know_of(make_rig):
    rig = make_rig(2)
    fault = DiskFault(rig.tool).restart_agent(rig, 1)
    run = saved(rig.start({**ENDLESS, "guests": {"a": {**TICKERS["a"], "host": 0}}}, host_timeout="1h"))
    fault.begin("sync", "*/vote*")
    wait_for(lambda: fault.has_struck, "a commit")
    rig.kill_agent(1)
    wait_for(lambda: run.summary["copies"] == 1, "the first host to go on alone")
    assert collected_from(rig, killed(run), [1]) >= run.summary["saved_until_ns"] > 0
