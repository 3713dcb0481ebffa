"""A guest's disk: its queue, its page cache and its size."""

import json
import shutil
import subprocess

import pytest
from pytest import approx

from support.harness import PROGRAMS, ROOT, SIMCLOCK

MB = 1 << 20
SLOW = {"bandwidth": "100MBps"}
SECONDS_PER_MB = MB / 100e6
CACHED = 0.004


def scenario_of(simclock, *steps, events=(), **settings):
    shutil.copy(PROGRAMS / "disk_user.py", simclock.folder)
    guest = {"run": ["./disk_user.py", *steps], "cpu": "free", **settings}
    return {"duration": "200s", "guests": {"a": guest}, "events": list(events)}


def figures_of(simclock, *steps, **settings):
    lines = simclock.run(scenario_of(simclock, *steps, **settings)).stdout("a").splitlines()
    return [json.loads(line) for line in lines]


def at_bandwidth(megabytes):
    return approx(megabytes * SECONDS_PER_MB, rel=0.1)


def test_the_cache_starts_warm_and_is_cold_after_a_power_loss(simclock):
    (simclock.folder / "given").write_bytes(bytes(3 * MB))
    events = [{"at": "5s", "kill": "a", "for": "1s"}]
    before, after = figures_of(simclock, "prepare", "after_power_loss", disk=SLOW, files=["given"], events=events)
    assert max(before["written"], before["given"], after.pop("again")) < CACHED
    assert (before["used"], after.pop("used")) == (9, 15)
    sizes = {"data": 8, "given": 3, "deleted": 4, "truncated": 2, "mapped": 1}
    assert after == {name: at_bandwidth(size) for name, size in sizes.items()}


def test_every_way_to_read_waits_for_cold_pages_only(simclock):
    [figures] = figures_of(simclock, "readers", disk=SLOW)
    for way in ["read", "sendfile", "copy_file_range", "splice", "mmap", "populate"]:
        assert figures[way][0] == at_bandwidth(8), way
        assert figures[way][1] < CACHED, way
    assert figures["random"] == figures["part of a page"] == approx(80e-6 + 41e-6, abs=2e-6)
    assert figures["nowait"] == "EAGAIN"
    assert max(figures["advice"], figures["advised"]) < CACHED


def test_memory_bounds_the_cache_and_dirty_pages(simclock):
    [figures] = figures_of(simclock, "small_memory", disk=SLOW, memory="64MiB")
    cache = 64 * 7 / 8
    assert figures["writing"] == at_bandwidth(120 - cache / 5)
    assert figures["sync"] == approx(cache / 5 * SECONDS_PER_MB, rel=0.2)
    assert figures["misses"] == approx(1 - cache / 120, abs=0.05)


def test_the_cache_makes_way_for_a_large_heap(simclock):
    [figures] = figures_of(simclock, "large_heap", disk=SLOW, memory="128MiB")
    assert figures["before"] < CACHED and figures["after"] > 2 * SECONDS_PER_MB


def test_syncs_vary_and_share_flushes(simclock):
    [figures] = figures_of(simclock, "syncs", disk={"fsync": "2ms"})
    assert figures["one"]["rate"] == approx(500, rel=0.06)
    assert 1.5e-3 < figures["one"]["least"] < 1.6e-3 and figures["one"]["most"] > 3e-3
    assert figures["many"]["rate"] == approx(16 * 500, rel=0.1)
    assert figures["beside a large one"] < 0.01


def test_sync_times_follow_the_seed_and_nothing_else(simclock):
    scenario = scenario_of(simclock, "syncs")
    first, again, other = (simclock.run(scenario, **flags) for flags in [{}, {"hosts": 2}, {"seed": 2}])
    assert first.digest == again.digest
    assert json.loads(first.stdout("a"))["one"]["most"] != json.loads(other.stdout("a"))["one"]["most"]


@pytest.mark.parametrize("events", [[], [{"at": "100s", "kill": "a"}]], ids=["safe", "yet to be killed"])
def test_the_disk_fills_and_gives_room_back(simclock, events):
    [figures] = figures_of(simclock, "room", disk={"size": "10MiB"}, events=events)
    assert figures == {
        "size": 10,
        "short write": 1,
        "full": "ENOSPC",
        "overwrite": None,
        "reserve": "ENOSPC",
        "while open": 5,
        "closed": 1,
    }


@pytest.mark.parametrize(
    "kind, depth, iops",
    [("process", 1, 1 / 504.1e-6), ("process", 64, 20_000), ("process", 4, 4 / 504.1e-6), ("vm", 4, 4 / 504.1e-6)],
)
def test_fio_finds_the_latency_and_the_iops(simclock, kind, depth, iops):
    if kind == "vm":
        subprocess.run([SIMCLOCK, "build-vm-kernel"], check=True, stdout=subprocess.DEVNULL)
    job = f"--name=j --thread --size=4M --rw=randread --direct=1 --ioengine=libaio --iodepth={depth} --runtime=200ms --time_based"
    guest = {"run": f"fio {job} --output-format=json", "disk": {"latency": "500us", "iops": 20_000}, "cpu": "free"}
    report = json.loads(simclock.run({"duration": "60s", "guests": {"a": guest | {"kind": kind}}}).stdout("a"))
    assert report["jobs"][0]["read"]["iops"] == approx(iops, rel=0.03)


@pytest.mark.parametrize(
    "setting, cause",
    [
        ("iops=0", "out of range"),
        ("size=100", "at least 1MiB"),
        ("latency=2h", "at most 1 hour"),
        ("spread=2", "not a probability"),
    ],
)
def test_impossible_settings_are_refused(simclock, setting, cause):
    hello = ROOT / "examples/hello/hello.yaml"
    assert cause in simclock("check", hello, "--set", f"guests.client.disk.{setting}", status=2).stderr
