"""Clusters that fall into halves or are rolled back, and hosts whose disks hang as they join."""

import os
import signal
import subprocess

import pytest

from support.disk_faults import DiskFault
from support.harness import live_glob, wait_for
from support.lost_copies import forget_outlines
from support.rig import DESKS
from support.tickers import TICKERS, check_result, checkpointed

# Each host's copies are half way round the list, so neither side has any of the other's files.
NEAR, FAR = [0, 2], [1, 3]
# On a busy machine, guests could otherwise leave one side for speed.
ONE_ON_EACH = {**TICKERS, "guests": {"a": {**TICKERS["guests"]["a"], "host": "{{index}}"}}}


def test_one_half_goes_on_with_the_files_of_the_other_if_the_coordinator_reaches_both(simclock, make_rig):
    rig = make_rig(4)
    with checkpointed(rig, ONE_ON_EACH, host_timeout="2s") as run:
        rig.split(NEAR, FAR)
    check_result(simclock, run)
    assert run.summary["recoveries"][-1]["resumed_from_ns"] == 2e9
    for recovery in run.summary["recoveries"]:
        lost = recovery["lost"].split(", ")
        assert len(set(lost)) == len(lost) <= len(FAR)


def test_a_half_that_lacks_files_goes_on_when_the_other_returns(simclock, make_rig):
    rig = make_rig(4)
    with checkpointed(rig, ONE_ON_EACH, host_timeout="3s") as run:
        rig.split([*NEAR, *DESKS], FAR)
        wait_for(lambda: all(f"lost host{host}" in run.said for host in FAR), "the far side to be left out")
        rig.heal()
    check_result(simclock, run)


def test_a_half_that_lacks_files_for_long_fails_and_is_resumed(simclock, make_rig):
    rig = make_rig(4)
    with checkpointed(rig, ONE_ON_EACH, host_timeout="1s") as run:
        rig.split([*NEAR, *DESKS], FAR)
        assert "both copies of" in run.wait(status=1).summary["reason"]
    run.verify()
    rig.heal()
    resumed = rig.resume(run.dir, host_timeout="20s")
    check_result(simclock, resumed)
    assert resumed.summary["recoveries"][-1]["resumed_from_ns"] == 2e9


def test_a_split_that_heals_within_the_timeout_costs_no_recovery(simclock, make_rig):
    rig = make_rig(4)
    with checkpointed(rig, host_timeout="1h") as run:
        rig.split([*NEAR, *DESKS], FAR)
    lines = len(run.progress)
    wait_for(lambda: len(run.progress) > lines + 5, "five more reports")
    assert run.progress[-1]["virtual_ns"] <= 2.1e9
    rig.heal()
    check_result(simclock, run)
    assert run.summary["recoveries"] == []


@pytest.mark.parametrize("can_refill, is_stopped", [(False, False), (False, True), (True, True)])
def test_disks_that_are_all_rolled_back_under_a_live_coordinator_are_refilled_or_end_the_run(
    simclock, make_rig, can_refill, is_stopped
):
    rig = make_rig(3)
    with simclock.held_at(1) as gate:
        run = rig.start(TICKERS, checkpoint_every="100ms")
        wait_for(lambda: any(line["checkpoint_ns"] == 1e9 for line in run.progress), "the first checkpoint")
        for host in rig.hosts:
            # Old checkpoints may still be going, so a copy can fail.
            copy = ["cp", "-aT", rig.data(host), rig.data(host).with_name("backup")]
            wait_for(lambda: subprocess.run(copy).returncode == 0, "a backup")
        gate.move_to(2 * 10**9)
        wait_for(lambda: any(line["checkpoint_ns"] == 2e9 for line in run.progress), "the second")
        if not can_refill:
            forget_outlines(run)
        # Or it might give up on the hosts before all are back.
        if is_stopped:
            run.process.send_signal(signal.SIGSTOP)
        for host in rig.hosts:
            rig.kill_agent(host)
        for host in rig.hosts:
            rig.data(host).rename(rig.data(host).with_name("lost"))
            rig.data(host).with_name("backup").rename(rig.data(host))
            rig.start_agent(host)
        run.process.send_signal(signal.SIGCONT)
        reasons = "both copies of" if is_stopped else ("both copies of", "no majority")
        assert can_refill or run.wait(status=1).summary["reason"].startswith(reasons)
    check_result(simclock, run if can_refill else rig.resume(run.dir))


@pytest.mark.parametrize("is_late", [False, True])
def test_a_replaced_host_that_returns_joins_beside_its_successor(simclock, make_rig, is_late):
    rig = make_rig(4)
    with simclock.held_at(1) as gate:

        def run_to(seconds, run):
            gate.move_to(seconds * 10**9)
            wait_for(lambda: run.status is not None or run.progress[-1:] and is_at(run.progress[-1]), "a checkpoint")
            assert run.status is None, run.said
            return run

        def is_at(line):
            return line["checkpoint_ns"] == gate.nanoseconds

        def end(run):
            run.process.kill()
            return run.wait(status=None).dir

        folder = end(run_to(1, rig.start(TICKERS, cluster=rig.cluster_file([0, 1, 2]), checkpoint_every="100ms")))
        rig.kill_agent(2)
        end(run_to(2, rig.resume(folder, cluster=rig.cluster_file([0, 1, 3]))))
        rig.kill_agent(1)
        if not is_late:
            rig.start_agent(2)
        run = run_to(3, rig.resume(folder))
        if is_late:
            rig.start_agent(2)
        wait_for(lambda: run.status is not None or run.hosts[3]["state"] != "lost", "it to join", patience=60)
    check_result(simclock, run)


@pytest.mark.parametrize(
    "hosts, options",
    [([0, 1, 2, 3], {}), ([0, 2, 3], {"as_new_run": True}), ([0, 2, 3], {}), ([3, 2, 0], {})],
    ids=["all answer", "as a new run", "another is lost", "in another order"],
)
def test_a_run_goes_on_if_its_coordinator_died_while_it_replaced_a_host(simclock, make_rig, hosts, options):
    """Hosts 0 and 2 are a majority of the old members, and 0 and 3 of the new."""
    rig = make_rig(4)
    with checkpointed(rig, cluster=rig.cluster_file([0, 1, 2]), host_timeout="1h") as run:
        run.process.kill()
        run.wait(status=None)
    rig.kill_agent(2)
    fault = DiskFault(simclock).restart_agent(rig, 3).begin("open", "*/ledger.*")
    run = rig.resume(run.dir, cluster=rig.cluster_file([0, 1, 3]))
    wait_for(lambda: fault.has_struck, "the ledger that names both sets of members")
    run.process.kill()
    run.wait(status=None)
    fault.end()
    wait_for(lambda: live_glob(rig.data(3), "runs/*/ledger"), "its vote")
    rig.start_agent(2)
    check_result(simclock, rig.resume(run.dir, cluster=rig.cluster_file(hosts), **options))


@pytest.mark.parametrize(
    "hosts, spares, has_guests",
    [
        ([0, 1], [2, 3], [True, True, False, False]),
        ([2, 1], [0], [False, True, True]),
        ([0, 1, 2], [], [True, True, True]),
        ([0], [2], [True, False, True]),
        ([0, 1], [3], [True, True, False]),
    ],
    ids=["added", "swapped", "promoted", "stands in", "replaced"],
)
def test_resume_takes_its_spares_from_its_own_cluster_file(simclock, make_rig, hosts, spares, has_guests):
    rig = make_rig(4)
    with checkpointed(rig, cluster=rig.cluster_file([0, 1], spares=[2])) as run:
        run.process.kill()
        run.wait(status=None)
    with simclock.held_at(2.1):
        run = rig.resume(run.dir, cluster=rig.cluster_file(hosts, spares))
        wait_for(lambda: any(line["saved_until_ns"] > 2e9 for line in run.progress), "the run to go on")
        assert [host["guests"] > 0 for host in run.hosts] == has_guests
    check_result(simclock, run)
    # On a crowded machine guests rightly leave a slow host, but never for an idle spare.
    has_moved = "promises to be faster" in run.said
    for host, is_used in zip(run.hosts, has_guests, strict=True):
        assert (host["guests"] > 0) == is_used or (is_used and has_moved)


@pytest.fixture
def with_sent_file(simclock):
    (simclock.folder / "data").write_bytes(os.urandom(300_000))
    return {"duration": "3s", "guests": {"a": {"files": ["data"], "run": "sh -c 'sleep 2; cksum data'"}}}


@pytest.mark.parametrize("call", ["sync", "read"])
def test_a_host_that_hangs_on_a_sent_file_as_it_joins_is_left_out(simclock, make_rig, with_sent_file, call):
    rig = make_rig(3)
    fault = DiskFault(simclock).restart_agent(rig, 2)
    # The next run then reads this one's copy.
    plain = rig.start(with_sent_file).wait()
    fault.begin(call, "*/sent/*")
    # A host that is needed gets 60 s.
    run = rig.start(with_sent_file, host_timeout="2s").wait(timeout=55)
    assert "its disk does not answer" in run.said
    assert run.digest == plain.digest and run.summary["copies"] == 2


def test_a_slow_disk_is_awaited_at_a_join_if_its_host_is_needed(simclock, make_rig, with_sent_file):
    rig = make_rig(1)
    fault = DiskFault(simclock).restart_agent(rig, 0).begin("sync", "*/sent/*")
    run = rig.start(with_sent_file, host_timeout="1s")
    wait_for(lambda: fault.has_struck, "the sync")
    with pytest.raises(subprocess.TimeoutExpired):
        run.process.wait(4)
    fault.end()
    assert run.wait().summary["recoveries"] == []


@pytest.mark.parametrize("signals", [[signal.SIGTERM], [signal.SIGINT, signal.SIGTERM]], ids=["once", "twice"])
def test_an_interrupt_ends_a_join_that_hangs(simclock, make_rig, with_sent_file, signals):
    rig = make_rig(1)
    fault = DiskFault(simclock).restart_agent(rig, 0).begin("sync", "*/sent/*")
    run = rig.start(with_sent_file)
    wait_for(lambda: fault.has_struck and live_glob(rig.data(0), "runs/*/setup"), "the sync")
    for number in signals:
        run.process.send_signal(number)
    assert run.wait(status=1).summary["status"] == "interrupted"
    fault.end()
    assert rig.resume(run.dir).wait().digest == simclock.run(with_sent_file).digest
