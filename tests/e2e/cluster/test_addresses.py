"""Hosts that are reached through a tunnel, by a name that means another to each, or late and under a guessed number."""

import subprocess
import sys

import pytest

from support.harness import PROGRAMS, wait_for
from support.rig import PORT
from support.tickers import TICKERS, check_result, checkpointed


@pytest.fixture
def tunnel():
    """tunnel(rig, node, ...) starts programs/forwarder.py there."""
    started = []

    def start(rig, node, *words):
        command = [*rig._inside(node), sys.executable, PROGRAMS / "forwarder.py", *words]
        started.append(subprocess.Popen(list(map(str, command)), stdout=subprocess.PIPE))
        assert started[-1].stdout.readline() == b"ready\n"

    yield start
    for each in started:
        each.kill()
        each.communicate()


def test_a_tunnel_that_stalls_is_taken_for_a_cut(simclock, make_rig, tunnel):
    rig = make_rig(3)
    stalled = simclock.fresh_path("stalled")
    tunnel(rig, 0, rig.address(0), PORT + 1, PORT, rig.address(2), stalled)
    hosts = [f"{rig.address(host)}:{PORT + (host == 0)}" for host in rig.hosts]
    cluster = simclock.scenario_file({"key_file": str(rig.key), "hosts": hosts})
    # Host 2 fetches nothing from host 0, which would time out.
    with checkpointed(rig, cluster=cluster, host_timeout="1s", placement="spread") as run:
        stalled.touch()
        wait_for(lambda: run.status is not None or run.summary["recoveries"], "a recovery", patience=60)
    check_result(simclock, run)


def test_so_is_one_that_stalls_before_its_links_first_beat(simclock, make_rig, tunnel):
    rig = make_rig(3)
    stalled = simclock.fresh_path("stalled")
    stalled.touch()
    # The end of the handshake, and the greeting.
    tunnel(rig, 0, rig.address(0), PORT + 1, PORT, rig.address(2), stalled, 2)
    hosts = [f"{rig.address(host)}:{PORT + (host == 0)}" for host in rig.hosts]
    cluster = simclock.scenario_file({"key_file": str(rig.key), "hosts": hosts})
    run = rig.start(TICKERS, cluster=cluster, host_timeout="1s", placement="spread")
    wait_for((run.dir / "summary.json").exists, "the run to begin")
    wait_for(lambda: run.status is not None or run.summary["recoveries"], "a recovery", patience=60)
    stalled.unlink()
    check_result(simclock, run)


def with_loopback_for(rig, own):
    """Options for a command on that host, whose cluster file gives it an address that leads each host to itself."""
    for host in rig.hosts:
        rig.kill_agent(host)
        rig.start_agent(host, ["bash", "-c", f'exec "${{@/{rig.address(host)}/0.0.0.0}}"', "bash"])
    hosts = [f"{'127.0.0.1' if host == own else rig.address(host)}:{PORT}" for host in rig.hosts]
    return {"cluster": rig.tool.scenario_file({"key_file": str(rig.key), "hosts": hosts}), "desk": own}


@pytest.mark.parametrize("hosts, own", [(2, 0), (2, 1), (3, 2)])
def test_an_address_that_leads_each_host_to_itself_is_refused(make_rig, hosts, own):
    rig = make_rig(hosts)
    run = rig.start(TICKERS, placement="spread", **with_loopback_for(rig, own)).wait(2, timeout=30)
    assert "each address must lead to the same agent from every host" in run.said
    assert f"cannot reach host{own}" in run.said


@pytest.mark.parametrize("own", [0, 2])
def test_on_resume_such_an_address_counts_as_a_cut(simclock, make_rig, own):
    rig = make_rig(3)
    with checkpointed(rig) as run:
        run.process.kill()
        run.wait(status=None)
    run = rig.resume(run.dir, **with_loopback_for(rig, own))
    check_result(simclock, run)
    causes = "; ".join(each["cause"] for each in run.summary["recoveries"])
    assert causes.count(f"cannot reach host{own}") == causes.count("leads to") > 0 and "damaged" not in causes


@pytest.mark.parametrize("late", [[3], [3, 2]], ids=["after a gap", "swapped"])
def test_hosts_that_answer_late_join_under_the_numbers_that_were_guessed(simclock, make_rig, late):
    rig = make_rig(5)
    with checkpointed(rig) as run:
        run.process.kill()
        run.wait(status=None)
        for host in late:
            rig.kill_agent(host)
        run = rig.resume(run.dir, cluster=rig.cluster_file([0, 1, *late, 4]))
        wait_for(lambda: run.status is not None or run.summary["epoch"] > 1, "the others to go on")
        for host in late:
            rig.start_agent(host)
        addresses = [f"{rig.address(host)}:{PORT}" for host in late]
        wait_for(lambda: all(host["state"] != "lost" for host in run.hosts if host["address"] in addresses), "them")
    check_result(simclock, run)
