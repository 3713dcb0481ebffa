"""What is called saved when a commit is cut short, and only some of the hosts are there to be asked."""

import json
import re
import struct

import pytest

from support.disk_faults import DiskFault
from support.harness import wait_for
from support.mishaps import ENDLESS, SHORT, TICKERS, killed, saved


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


def test_nor_does_one_that_is_resumed_alone_between_a_commits_two_ledgers(make_rig):
    rig = make_rig(2)
    faults = [DiskFault(rig.tool).restart_agent(rig, host) for host in rig.hosts]
    run = saved(rig.start({**ENDLESS, "guests": {"a": {**TICKERS["a"], "host": 0}}}, host_timeout="1h"))
    votes = [rig.data(host) / "runs" / run.summary["run"] / "vote" for host in rig.hosts]

    def proof_in(vote):
        """The version of the last commit that it proves, which is the one before its own, and that one's standing."""
        epoch, sequence = struct.unpack_from("<QQ", vote, 41)
        return vote[vote.rindex(struct.pack("<QQ", epoch, sequence - 1)) :]

    def differ_in(part):
        return len({proof_in(vote.read_bytes())[part] for vote in votes}) == 2

    def hold_back(host, releasing):
        earlier = len(faults[host].calls)
        faults[host].begin("sync", "*/vote*")
        if releasing:
            faults[1 - host].end()
        wait_for(lambda: any(what == "hit" for what, _ in faults[host].calls[earlier:]), "a ledger", patience=60)
        wait_for(lambda: differ_in(slice(0, 16)), "the other host to accept it", patience=60)

    def only_the_first_has_a_proof():
        hold_back(0, releasing=False)
        hold_back(1, releasing=True)
        if differ_in(slice(24, 32)):
            return True
        before = votes[1].read_bytes()
        faults[1].end()
        wait_for(lambda: votes[1].read_bytes() != before, "the second host to go on", patience=60)

    wait_for(only_the_first_has_a_proof, "a commit's second ledger", patience=60)
    killed(run)
    rig.kill_agent(1)
    resumed = rig.resume(run.dir)
    wait_for(lambda: resumed.summary["copies"] == 1, "the first host to go on alone")
    assert collected_from(rig, killed(resumed), [1]) >= resumed.summary["saved_until_ns"]


@pytest.mark.parametrize("hosts, is_saved", [(2, True), (1, False)])
def test_a_resume_that_fails_knows_how_much_of_its_folder_was_saved(make_rig, hosts, is_saved):
    rig = make_rig(hosts)
    with rig.tool.held_at(2):
        run = rig.start(SHORT)
        wait_for(
            lambda: run.status is not None or (run.dir / "summary.json").exists() and run.summary["virtual_seconds"],
            "records",
        )
        killed(run)
    # As its coordinator leaves it, if that dies between showing the first records and saying so.
    (run.dir / "summary.json").write_text(json.dumps({**run.summary, "digest": "", "saved_until_ns": 0}))
    (run.dir / "progress.jsonl").write_text("")
    for host in rig.hosts:
        rig.kill_agent(host)
    summary = rig.resume(run.dir).wait(status=1).summary
    assert summary["virtual_seconds"] > 0
    assert summary["saved_until_ns"] == (round(summary["virtual_seconds"] * 1e9) if is_saved else 0)
