"""Copies lie in different racks, and three of them outlast any two hosts."""

import collections
import itertools
import os
import shutil
import signal

import pytest

from support.harness import live_glob, wait_for
from support.recovering import run_to
from support.tickers import TICKERS, check_result


def holders(data_folders):
    """Of each log and piece."""
    found = collections.defaultdict(set)
    for number, folder in enumerate(data_folders):
        for pattern in ["records/*-host*.log", "checkpoints/*/pack-*"]:
            for file in live_glob(folder, "runs/*/" + pattern):
                found[file.relative_to(folder)].add(number)
    newest = max(name.parent for name in found if name.name.startswith("pack"))
    return [hosts for name, hosts in found.items() if name.suffix == ".log" or name.parent == newest]


def destroy(run, numbers):
    hosts = [run.hosts[number] for number in numbers]
    for number in [signal.SIGSTOP, signal.SIGKILL]:
        for host in hosts:
            os.kill(host["pid"], number)
    for host in hosts:
        shutil.rmtree(host["data_dir"], ignore_errors=True)


def test_one_rack_after_another_may_be_destroyed(simclock):
    with simclock.held_at(1) as gate:
        run = run_to(simclock.start(TICKERS, hosts=8, racks=4, cores=1, checkpoint_every="100ms"), gate, 1)
        for seconds, rack in [(2, 0), (3, 3)]:
            destroy(run, [2 * rack, 2 * rack + 1])
            run_to(run, gate, seconds)
    check_result(simclock, run)
    assert {each["resumed_from_ns"] for each in run.summary["recoveries"]} == {1e9, 2e9} and not run.warnings


def test_copies_lie_in_two_racks_wherever_those_are_in_the_list(simclock, make_rig):
    """Without racks, each host's copies would be with the other host of its own."""
    racks = "abcabc"
    rig = make_rig(6)
    with simclock.held_at(1) as gate:
        run = rig.start(TICKERS, cluster=rig.cluster_file(rig.hosts, racks=racks), checkpoint_every="100ms")
        run_to(run, gate, 1)
        assert all(len({racks[host] for host in hosts}) == 2 for hosts in holders(map(rig.data, rig.hosts)))
        rig.kill_agent(1)
        run_to(run, gate, 2)
        rig.pause(3)
        rig.kill_agent(0)
        rig.kill_agent(3)
    check_result(simclock, run)
    assert run.summary["recoveries"][-1]["resumed_from_ns"] == 2e9


def test_names_that_look_alike_are_one_rack(simclock, make_rig):
    """Were they three, host0's copies would be with host1."""
    rig = make_rig(3)
    start_anew(rig, 1, "\u0430 \u2013 \uff11\u00a0")
    racks = ["a - 1", "", "b"]
    with simclock.held_at(1) as gate:
        run = rig.start(TICKERS, cluster=rig.cluster_file(rig.hosts, racks=racks), checkpoint_every="100ms")
        run_to(run, gate, 1)
        assert all(2 in hosts for hosts in holders(map(rig.data, rig.hosts)))
    assert "there is no majority without the hosts of rack a - 1" in run.wait().said


def start_anew(rig, host, rack, wipes=False):
    rig.kill_agent(host)
    if wipes:
        shutil.rmtree(rig.data(host))
    rig.start_agent(host, rack=rack)


def test_agents_state_their_racks_and_a_replacement_inherits_none(simclock, make_rig):
    rig = make_rig(4)
    for host, rack in enumerate("abcc"):
        start_anew(rig, host, rack)

    def await_racks(*racks):
        wanted = [(rack, "member") for rack in racks]
        wait_for(lambda: [(host["rack"], host["state"]) for host in run.hosts] == wanted, f"the racks {racks}")

    with simclock.held_at(1) as gate:
        run = run_to(rig.start(TICKERS, checkpoint_every="100ms"), gate, 1)
        await_racks(*"abcc")
        start_anew(rig, 1, "", wipes=True)
        await_racks("a", "", "c", "c")
        run_to(run, gate, 2)
        assert all(0 in hosts and hosts & {2, 3} for hosts in holders(map(rig.data, rig.hosts)))
        start_anew(rig, 1, "d")
        await_racks(*"adcc")
    check_result(simclock, run)
    assert sum("host1 (10.7.1.2:7400) has no sure rack" in warning for warning in run.warnings) == 1


@pytest.mark.parametrize("command", ["check", "run"])
def test_a_file_that_disagrees_with_an_agent_is_refused(simclock, make_rig, command):
    rig = make_rig(2)
    start_anew(rig, 1, "c")
    scenario, cluster = simclock.scenario_file(TICKERS), rig.cluster_file(rig.hosts, racks="ab")
    folder = simclock.fresh_path("results")
    out = dict(out=folder) if command == "run" else {}
    refused = rig.command(command, scenario, folder, cluster=cluster, **out).wait(status=2)
    assert "it is not in that rack, b: its agent states rack c" in refused.said


def test_another_spelling_of_an_address_is_no_move_to_another_rack(simclock, make_rig):
    rig = make_rig(3)
    with simclock.held_at(1) as gate:
        run = rig.start(TICKERS, cluster=rig.cluster_file(rig.hosts, racks="abc"), checkpoint_every="100ms")
        run_to(run, gate, 1).process.kill()
        run.wait(status=None)
        cluster = rig.cluster_file(rig.hosts, racks="aac")
        cluster.write_text(cluster.read_text().replace("10.7.1.2:", "10.7.258:"))
        assert "its disk is in rack b" in rig.resume(run.dir, cluster=cluster).wait(status=2).said


@pytest.mark.parametrize("name", ["a ", "a\nb", "z" * 256, "\u00a0"], ids=["space", "newline", "long", "blank"])
def test_an_odd_name_for_a_rack_is_refused(simclock, name):
    options = dict(listen="127.0.0.1:0", data=simclock.fresh_path("data"), key_file="none", rack=name)
    assert "--rack: a name has" in simclock("agent", status=2, **options).stderr
    assert "--rack: a name has" in simclock("hosts", "out", "add", "127.0.0.1:1", rack=name, status=2).stderr


@pytest.mark.parametrize("pair", [pair for pair in itertools.combinations(range(5), 2) if pair[0] == 0], ids=str)
def test_three_copies_outlast_two_hosts(simclock, pair):
    with simclock.held_at(1) as gate:
        run = run_to(simclock.start(TICKERS, hosts=5, copies=3, cores=1, checkpoint_every="100ms"), gate, 1)
        assert {len(hosts) for hosts in holders(run.dir.glob("agents/*"))} == {3}
        destroy(run, pair)
    check_result(simclock, run, copies=3)
    assert run.summary["recoveries"][-1]["resumed_from_ns"] == 1e9 and "Saved on three hosts" in run.said


def test_the_summary_counts_the_copies_that_are_left(simclock):
    with simclock.held_at(1) as gate:
        run = run_to(simclock.start(TICKERS, hosts=3, copies=3, cores=1, checkpoint_every="100ms"), gate, 1)
        assert run.summary["copies"] == 3
        destroy(run, [1])
    check_result(simclock, run, copies=2)
    assert "two copies and not three" in run.warnings[-1]


def test_collect_finds_that_a_third_copy_has_gone(simclock):
    run = simclock.run(TICKERS, hosts=3, copies=3, cores=1)
    log = next(run.dir.glob("agents/host2/runs/*/records/*-host0.log"))
    log.unlink()
    simclock.expects_repairs = True
    assert "made again on host2" in simclock("collect", run.dir).stderr
    assert run.summary["copies"] == 3
    log.unlink()
    (log / "in-the-way").mkdir(parents=True)
    assert "only host0, host1 still have" in simclock("collect", run.dir).stderr
    assert run.summary["copies"] == 2


@pytest.mark.parametrize("command", ["check", "run"])
@pytest.mark.parametrize(
    "options, status, said",
    [
        (dict(hosts=2, copies=3), 2, "3 copies need at least 3 hosts"),
        (dict(hosts=3, copies=4), 2, "--copies"),
        (dict(hosts=4, copies=3), 0, "it takes 5 hosts"),
        (dict(hosts=4, racks=2), 0, "no majority without the hosts of rack 0"),
        (dict(hosts=3, racks=1), 0, "all hosts are in rack 0"),
    ],
)
def test_what_cannot_be_honoured_is_said(simclock, command, options, status, said):
    scenario = simclock.scenario_file({"duration": "1s", "guests": {"a": {"run": "true"}}})
    assert said in simclock(command, scenario, status=status, **options).stderr
