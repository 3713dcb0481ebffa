"""The checker watches the witness through faults that must land, since the gate keeps the run from ending before they have."""

import contextlib
import errno
import random
import resource
import shutil

import pytest
import yaml

from checker.evidence import Evidence
from checker.verdict import violations
from support import faults
from support.disk_faults import DiskFault
from support.faults import HOST_TIMEOUT, Trial
from support.harness import wait_for
from support.judging import SEEDS, collect_without_a_host, judge
from support.rig import DESKS
from support.watched_rig import WITNESS, WITNESS_PROGRAM

DURATION, GATE = "3s", 2
ROLES = {"expect": "running", "cpu": "free"}

pytestmark = pytest.mark.parametrize("seed", SEEDS)


def witness(routers=(), links=(), background=(), events=(), **guests):
    """What is added hangs from the hub, and is on no path between the witness's own guests."""
    scenario = yaml.safe_load(WITNESS.read_text())
    scenario.update(duration=DURATION, events=list(events))
    scenario["vars"]["witness"] = str((WITNESS.parent / WITNESS_PROGRAM.partition("=")[2]).resolve())
    scenario["network"]["routers"] += routers
    scenario["network"]["links"] += links
    scenario["network"]["background"] = list(background)
    scenario["guests"].update({name: {**ROLES, **guest} for name, guest in guests.items()})
    return scenario


def until(trial, condition, what):
    """Unlike Trial.until, it fails if the run ends first."""
    trial.until(condition, what)
    assert trial.run.status is None, trial.run.said


def until_said(trial, text):
    until(trial, lambda: text in trial.run.said, repr(text))


def until_checkpoint(trial, seconds):
    until(trial, lambda: any(line["checkpoint_ns"] >= seconds * 1e9 for line in trial.run.progress), "a checkpoint")


def until_recovered(trial):
    def is_running_again():
        return any(line["epoch"] > 1 and line["activity"] == "running" for line in trial.run.progress[-1:])

    until(trial, is_running_again, "a later epoch")


@contextlib.contextmanager
def held(rig, scenario, seed, **options):
    """Gives a trial that has a checkpoint and cannot end. After the block, it must complete with every promise kept."""
    reference = Evidence(rig.tool.run(scenario).dir)
    assert reference.is_witness and violations(reference) == {}
    with rig.tool.held_at(GATE):
        run = rig.start(scenario, checkpoint_every="100ms", host_timeout=f"{HOST_TIMEOUT}s", **options)
        trial = Trial(rig, run, random.Random(seed))
        trial.reference = reference
        until_checkpoint(trial, trial.random.uniform(0.6, 1.5))
        yield trial
    # A run may get over a worker that one of its own assertions has ended, by moving its guests.
    assert "internal error" not in trial.run.wait().said, trial.run.said
    assert judge(trial, reference, reasons=()) == [trial.run]
    collect_without_a_host(trial, trial.run, reference)


def with_disk_faults(rig):
    found = [DiskFault(rig.tool) for _ in rig.hosts]
    for host, fault in zip(rig.hosts, found):
        rig.kill_agent(host)
        rig.start_agent(host, fault.wrapper)
    return found


@pytest.mark.parametrize("how, pattern", [("fail", "*/vote"), ("fail", "*/pack-*"), ("hang", "*.log")])
def test_one_hosts_reads_go_wrong(watched_rig, seed, how, pattern):
    rig = watched_rig(3, sync_microseconds=0)
    disks = with_disk_faults(rig)
    with held(rig, witness(), seed) as trial:
        host = trial.victim()
        disks[host].begin("read", pattern, errno.EIO if how == "fail" else 0)
        faults.worker_killed(trial)  # So that the files are needed.
        until_said(trial, f"lost host{host}")
        assert disks[host].has_struck
        until_recovered(trial)
        disks[host].end()


@contextlib.contextmanager
def without_descriptors(agents):
    limits = resource.prlimit(agents[0].pid, resource.RLIMIT_NOFILE)
    for agent in agents:
        resource.prlimit(agent.pid, resource.RLIMIT_NOFILE, (3, limits[1]))
    yield
    for agent in agents:
        assert agent.poll() is None
        resource.prlimit(agent.pid, resource.RLIMIT_NOFILE, limits)


def test_one_host_runs_out_of_descriptors(watched_rig, seed):
    rig = watched_rig(3, sync_microseconds=0)
    with held(rig, witness(), seed) as trial:
        host = trial.victim()
        with without_descriptors([rig.agents[host]]):
            until_said(trial, f"lost host{host}")
            until_recovered(trial)


def test_all_hosts_run_out_of_descriptors(watched_rig, seed):
    """The run fails, and must lose nothing by it."""
    rig = watched_rig(3, sync_microseconds=0)
    with held(rig, witness(), seed) as trial:
        with without_descriptors(list(rig.agents.values())):
            assert "Too many open files" in trial.run.wait(status=1).said
        assert judge(trial, trial.reference, reasons=("no majority",)) == []
        trial.resume()
    assert trial.run.summary["recoveries"][-1]["resumed_from_ns"] > 0


@pytest.mark.parametrize("sender", ["alive", "dead"])
def test_orders_arrive_after_their_connections_were_given_up(watched_rig, seed, sender):
    """What the coordinator sent into a cut stays in its kernel's buffers, and is let through in a later epoch."""
    rig = watched_rig(5, sync_microseconds=0)
    with held(rig, witness(), seed) as trial:
        ports = set(rig.unacknowledged(DESKS[0]))
        with rig.holding_back(DESKS[0], ports):
            rig.split([DESKS[0]], rig.hosts)
            for host in rig.hosts:
                until_said(trial, f"lost host{host}")
            if sender == "dead":
                trial.kill_coordinator()
                trial.resume(desk=DESKS[1])
            rig.heal()
            until_recovered(trial)
            assert any(rig.unacknowledged(DESKS[0]).get(port) for port in ports)
        wait_for(lambda: not any(rig.unacknowledged(DESKS[0]).get(port) for port in ports), "the old orders to arrive")


def test_a_host_is_lost_while_disks_are_half_full(watched_rig, seed):
    rig = watched_rig(6, sync_microseconds=0)
    hoards = {"count": 30, "at": "site{{index % sites}}", "run": "{{witness}} hoard 10"}
    with held(rig, witness(hoard=hoards), seed) as trial:
        used = [shutil.disk_usage(rig.data(host).parent).used for host in rig.hosts]
        for host in rig.hosts:
            rig.resize_disk(host, 2 * sum(used) // len(used))
        assert sum(used) > 2 * 30 * 10e6
        faults.agent_killed(trial)
        until_recovered(trial)
    assert restored_instant(trial) > 0
    assert [host["state"] for host in trial.run.hosts].count("member") == 5 and trial.run.summary["copies"] == 2


def restore(trial, *other_faults):
    trial.random.choice([faults.worker_killed, faults.coordinator_killed, *other_faults])(trial)
    until_recovered(trial)


def restored_instant(trial):
    return trial.run.summary["recoveries"][0]["resumed_from_ns"]


def journeys_to(evidence, name):
    return [packet for packet in evidence.packets if evidence.names[packet.destination] == name and packet.arrival]


def test_a_checkpoint_holds_a_backlog_for_a_guest_of_the_same_worker(watched_rig, seed):
    scenario = witness(
        routers=["rack", "yard"],
        links=[{"between": ["rack", "yard"], "latency": "5us"}, {"between": ["yard", "hub"], "latency": "20ms"}],
        # Each burst takes 290 ms to leave.
        burst={"at": "rack", "access": {"bandwidth": "10Mbps"}, "run": "{{witness}} burst sink 247"},
        sink={"at": "yard", "run": "{{witness}} sink"},
    )
    # Other guests' packets would make that worker look at its queues.
    apart = [f"guests.{name}.host={0 if name in ('burst', 'sink') else 1}" for name in scenario["guests"]]
    with held(watched_rig(3, sync_microseconds=0), scenario, seed, set=apart) as trial:
        restore(trial)
    instant = restored_instant(trial)
    assert sum(packet.sent < instant < packet.arrival for packet in journeys_to(trial.reference, "sink")) > 20


def test_a_checkpoint_holds_background_traffic_on_a_link_that_has_changed(watched_rig, seed):
    scenario = witness(
        routers=["rack"],
        links=[{"between": ["rack", "hub"], "latency": "5ms", "bandwidth": "1Gbps"}],
        background=[{"between": ["rack", "hub"], "rate": "90Mbps"}],
        events=[{"at": "100ms", "link": ["rack", "hub"], "set": {"bandwidth": "100Mbps"}}],
        burst={"at": "rack", "run": "{{witness}} burst sink 1"},
        sink={"at": "hub", "run": "{{witness}} sink"},
    )
    with held(watched_rig(3, sync_microseconds=0), scenario, seed) as trial:
        restore(trial, faults.agent_killed)
    instant = restored_instant(trial)
    later = [packet for packet in journeys_to(trial.reference, "sink") if packet.sent > instant > 100e6]
    assert len({packet.arrival - packet.sent for packet in later}) > 1
