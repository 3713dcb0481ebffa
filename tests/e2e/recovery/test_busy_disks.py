"""Further disks with requests in flight, in moves, saved states, `events` and `shrink`."""

import pytest
import yaml

from support import busy_disks
from support.harness import Run, wait_for
from support.recovering import until
from support.rig import DESKS

FAULTS = busy_disks.faults_of({"any": "store"})
DRAWN = [{"at": "0.5s..1.6s", "for": "100ms..400ms", **fault} for fault in FAULTS]


def stores(events, **settings):
    guest = {**busy_disks.GUEST, "count": 3, **settings}
    return {"duration": "2s", "end_early": False, "guests": {"store": guest}, "events": events}


def check_is_same(run, plain):
    assert run.digest == plain.digest
    assert run.trace(format="disks") == plain.trace(format="disks")
    assert run.summary["missed_events"] == plain.summary["missed_events"]
    run.verify()


def test_a_drained_host_hands_on_its_requests(simclock, make_rig):
    plain, rig = simclock.run(stores(DRAWN)), make_rig(3)
    with simclock.held_at(1) as gate:
        run = rig.start(stores(DRAWN), checkpoint_every="1h", host_timeout="1h", placement="spread")
        until(run, lambda line: line["saved_until_ns"] == gate.nanoseconds)
        busy = next(number for number, host in enumerate(run.hosts) if host["guests"])
        words = ["hosts", run.dir, "drain", f"host{busy}"]
        Run(simclock, simclock.fresh_path("drain"), words, rig._inside(DESKS[1])).wait()
        wait_for(lambda: not rig.workers(busy), "its workers to end")
    check_is_same(run.wait(), plain)
    assert run.summary["recoveries"] == []


def test_a_lost_host_loses_no_request(simclock):
    plain = simclock.run(stores(DRAWN))
    check_is_same(simclock.check_crash_changes_nothing(stores(DRAWN), plain), plain)


@pytest.mark.parametrize("fault", FAULTS, ids=range(len(FAULTS)))
def test_a_saved_state_takes_a_new_fault(simclock, fault):
    # A state must know from its start which guests may get new settings.
    early = [{"at": "0.3s", "guest": "store", "set": {"disks": {"data": {"bandwidth": "20MBps"}}}}]
    simclock.run(stores(early), until="1s", save="state")
    scenario = stores([*early, {"at": "1.001s", "for": "300ms", **fault}])
    run = simclock.run(scenario, **{"from": "state"})
    assert "goes on from the saved state" in run.said
    check_is_same(run, simclock.run(scenario))
    assert run.digest != simclock.run(stores(early)).digest


def test_the_events_as_they_were_drawn_give_the_same_digest(simclock):
    run = simclock.run(stores(DRAWN))
    check_is_same(simclock.run(stores([]) | yaml.safe_load(simclock("events", run.dir).stdout)), run)


def test_a_failure_shrinks_to_the_disks_fault_that_matters(simclock):
    verdict = {
        "metrics": {"errors": {"match": "Input/output error", "from": "store", "reduce": "count"}},
        "checks": {"sound": {"metric": "errors", "at_most": 0}},
    }
    events = [{**event, "at": "0.5s"} for event in DRAWN if "set" in event]
    failed = simclock.run(stores(events) | verdict, status=1)
    smallest = simclock.folder / "smallest.yaml"
    simclock("shrink", failed.dir, out=smallest, cores=4)
    [event] = yaml.safe_load(smallest.read_text())["events"]
    assert any("errors" in settings for settings in event["set"]["disks"].values())
    assert not simclock.run(smallest, status=1).summary["checks"]["sound"]["passed"]
