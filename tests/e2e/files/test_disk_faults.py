"""Torn writes, flipped bits and failed syncs, in both kinds of guest."""

import csv
import json
import re
import shutil

import pytest

from support.harness import PROGRAMS, ROOT

KINDS = ["process", "vm"]
EXAMPLE = ROOT / "examples/torn-writes/torn-writes.yaml"
in_both_kinds = pytest.mark.parametrize("kind", KINDS)


def scenario_of(simclock, kind, test, events, **keys):
    shutil.copy(PROGRAMS / "files/disk_faults.py", simclock.folder)
    guest = {"kind": kind, "cpu": "free", "run": f"./disk_faults.py {test}", "expect": "any", **keys}
    return {"duration": "6s", "guests": {"a": guest}, "events": events}


def reports_of(run):
    return list(map(json.loads, run.stdout("a").splitlines()))


def outcomes_of(run):
    """For the trusting store and the checking one: the values that were stored, lost and wrong."""
    return [[*map(int, re.findall(r"\d+", run.stdout(f"client-of-{name}")))] for name in ("trusting", "checking")]


@in_both_kinds
def test_only_a_store_without_checksums_fails_under_torn_writes(simclock, kind):
    options = {"set": f"vars.kind={kind}"}
    plain, spread = simclock.start(EXAMPLE, hosts=1, **options), simclock.start(EXAMPLE, hosts=3, cores=1, **options)
    trusting, checking = outcomes_of(plain.wait())
    assert trusting[0] > 500 and trusting[1] == 0 and trusting[2] > 0
    assert checking[0] > 500 and checking[1:] == [0, 0]
    assert spread.wait().digest == plain.digest
    simclock.check_crash_changes_nothing(EXAMPLE, plain, **options)


def test_neither_store_fails_on_ext4(simclock):
    for stored, *faults in outcomes_of(simclock.run(EXAMPLE, set="vars.crash=ext4")):
        assert stored > 500 and faults == [0, 0]


def torn_sectors(simclock, kind, fault_seed):
    events = [
        {"at": "2s", "guest": "a", "set": {"disk": {"fsync": "1h"}}, "for": "1s"},
        {"at": "3s", "kill": "a", "for": "1s"},
    ]
    scenario = scenario_of(simclock, kind, "tear", events, disk={"crash": "torn"})
    [left] = reports_of(simclock.run({**scenario, "fault_seed": fault_seed}))
    return left


@in_both_kinds
def test_each_unsynced_sector_is_kept_or_lost_by_the_fault_seed(simclock, kind):
    left = torn_sectors(simclock, kind, 1)
    assert left.pop("synced") == "n" * 1024
    assert left.pop("untouched") == "o" * 1024
    for name, lost in {"overwritten": "o", "mapped": "o", "direct": "o", "syncing": "o", "appended": "0"}.items():
        sectors = left[name].ljust(1024, lost)
        assert set(sectors) == {"n", lost}, name
        # Five standard deviations, for the sectors that are kept and for those that differ from the next.
        assert abs(sectors.count("n") - 512) < 80, name
        assert abs(sum(map(str.__ne__, sectors, sectors[1:])) - 512) < 80, name
    assert len(set(left.values())) == len(left)
    assert torn_sectors(simclock, kind, 2)["overwritten"] != left["overwritten"]


def test_runs_that_share_a_warm_up_tear_by_their_own_seeds(simclock):
    events = [{"at": "3s", "kill": "a", "for": "1s"}]
    scenario = scenario_of(simclock, "process", "tear", events, disk={"crash": "torn"})
    study = simclock.fresh_path("study")
    simclock("run", simclock.scenario_file(scenario), out=study, vary="fault_seed=1..2", cores=2)
    digests = {row["digest"] for row in csv.DictReader((study / "runs.csv").read_text().splitlines())}
    assert len(digests) == 2
    assert digests == {simclock.run({**scenario, "fault_seed": seed}).digest for seed in (1, 2)}


def flips_in(run):
    return sorted([flip["file"], flip["offset"], flip["bit"]] for flip in run.summary["corrupted"])


@pytest.mark.parametrize(
    "outage",
    [[], [{"at": "1500ms", "pause": "a", "for": "1s"}], [{"at": "1500ms", "kill": "a", "for": "1s"}]],
    ids=["running", "paused", "off"],
)
def test_corruption_is_silent_lasting_and_told_in_the_summary(simclock, outage):
    corrupt = {"at": "2s", "corrupt": "a", "files": "d*/*.log", "bits": 40}
    events = [*outage, corrupt, {"at": "4s", "kill": "a", "for": "100ms"}]
    # Each scenario writes the program anew, which a run that had started might then read in part.
    scenarios = [scenario_of(simclock, kind, "corrupt", events) for kind in KINDS]
    runs = [simclock.start(scenario) for scenario in scenarios]
    for run in runs:
        flips = flips_in(run.wait())
        assert len(flips) == 40
        assert {file for file, _, _ in flips} == {f"data/{name}.log" for name in ("cached", "cold", "mapped", "sparse")}
        # The last is after the power loss.
        assert reports_of(run)[-2:] == [{"flips": flips, "has_traces": False}] * 2
    assert flips_in(runs[0]) == flips_in(runs[1])


@in_both_kinds
def test_corruption_repeats_through_a_hosts_crash(simclock, kind):
    events = [{"at": f"{second}s", "corrupt": "a", "files": "data/*", "bits": 5} for second in (1, 3)]
    events.append({"at": "4s", "kill": "a", "for": "100ms"})
    scenario = scenario_of(simclock, kind, "corrupt", events, disk={"crash": "torn"})
    plain = simclock.run(scenario, hosts=1)
    assert len(flips_in(plain)) == 10
    assert flips_in(simclock.check_crash_changes_nothing(scenario, plain, after=1.5)) == flips_in(plain)


@in_both_kinds
def test_corruption_of_a_hosts_file_stays_in_the_guest_and_a_miss_is_warned_of(simclock, kind):
    events = [{"at": "1s", "corrupt": "a", "files": files} for files in ("/usr/bin/ta[c]", "/dev/shm/*", "/proc/*/*")]
    script = "cp /usr/bin/tac /dev/shm; sleep 2; cmp -l /usr/bin/tac /dev/shm/tac | wc -l"
    guests = {name: {"kind": kind, "cpu": "free", "run": ["sh", "-c", script]} for name in "ab"}
    run = simclock.run({"duration": "5s", "guests": guests, "events": events})
    assert (run.stdout("a"), run.stdout("b")) == ("1\n", "0\n")
    assert any("no data on a's disk matches /dev/shm/*" in warning for warning in run.warnings)


@pytest.mark.parametrize(
    "kind, disk, later",
    [("vm", {}, "o"), ("process", {"failed_sync": "clean"}, "o"), ("process", {}, "n")],
    ids=["Linux", "clean", "dirty"],
)
def test_a_failed_sync_may_leave_its_pages_clean(simclock, kind, disk, later):
    events = [{"at": "1s", "guest": "a", "set": {"disk": {"errors": "100%"}}, "for": "1s"}]
    events.append({"at": "4s", "kill": "a", "for": "100ms"})
    assert reports_of(simclock.run(scenario_of(simclock, kind, "fail", events, disk=disk))) == [
        {"syncs": ["EIO", "ok"], "cached": "nn", "evicted": later + "n"},
        {"evicted": later + "n", "kept in the cache": later + "n"},
    ]


@in_both_kinds
def test_a_failed_write_is_told_once_to_each_that_had_the_file_open(simclock, kind):
    events = [{"at": "1s", "guest": "a", "set": {"disk": {"errors": "100%"}}, "for": "1s"}]
    told, untold = ["EIO", "ok"], ["ok", "ok"]
    assert reports_of(simclock.run(scenario_of(simclock, kind, "tell", events, disk={"failed_sync": "clean"}))) == [
        {"first": untold, "other": told, "mapped": told, "newcomer": untold, "whole_disk": told}
    ]


@pytest.mark.parametrize("kind, pages", [("vm", "clean"), ("process", "clean"), ("process", "dirty")])
def test_sync_file_range_tells_of_a_failed_write_when_it_waits(simclock, kind, pages):
    events = [{"at": "1s", "guest": "a", "set": {"disk": {"errors": "100%"}}, "for": "1s"}]
    run = simclock.run(scenario_of(simclock, kind, "start", events, disk={"failed_sync": pages}))
    assert reports_of(run) == [{"ranges": ["EIO", "ok", "EIO"], "syncs": ["ok", "ok"]}]


def test_a_sync_does_not_confirm_a_page_that_fails_during_its_flush(simclock):
    events = [{"at": "1s", "guest": "a", "set": {"disk": {"errors": "100%"}}, "for": "1s"}]
    disk = {"failed_sync": "clean", "fsync": "300ms", "spread": "0%"}
    run = simclock.run(scenario_of(simclock, "process", "overlap", events, disk=disk))
    assert reports_of(run) == [{"is_confirmed": False}]


@pytest.mark.parametrize(
    "keys, event, words",
    [
        ({"disk": {"crash": "xfs"}}, {}, "ext4"),
        ({"kind": "vm", "disk": {"failed_sync": "dirty"}}, {}, "Linux"),
        ({}, {"crash": "torn"}, "cannot change"),
        ({}, {"failed_sync": "clean"}, "cannot change"),
    ],
)
def test_what_cannot_be_done_is_refused(simclock, keys, event, words):
    events = [{"at": "1s", "guest": "a", "set": {"disk": event}}] if event else []
    scenario = {"duration": "2s", "guests": {"a": {"run": "true", **keys}}, "events": events}
    assert words in simclock("check", simclock.scenario_file(scenario), status=2).stderr


@pytest.mark.parametrize("sync", ["os.fsync(log)", "pass"])
def test_what_survived_a_torn_power_loss_survives_the_next(simclock, sync):
    script = f"""
import os, time, zlib
log = os.open("log", os.O_RDWR | os.O_CREAT | os.O_APPEND)
found = os.pread(log, 1 << 20, 0)
print(len(found.rstrip(b"b\\0")), zlib.crc32(found.rstrip(b"b\\0")), flush=True)
os.fsync(os.open(".", os.O_RDONLY))
{sync}
os.write(log, b"b" * 100 if found else b"a" * 65536)
time.sleep(99)
"""
    guest = {"run": ["/usr/bin/python3", "-c", script], "disk": {"crash": "torn"}, "expect": "running"}
    events = [{"at": at, "kill": "db", "for": "100ms"} for at in ("1s", "2s")]
    _, first, second = (
        simclock.run({"duration": "3s", "guests": {"db": guest}, "events": events}).stdout("db").splitlines()
    )
    assert first == second != "0 0"
