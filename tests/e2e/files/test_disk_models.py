"""fio measures a raw disk of each kind of guest, and must find what arithmetic gives for its settings."""

import json

import pytest
from pytest import approx

from support.disk_figures import MB, figures_of, scenario_of
from support.python_guests import BOTH_KINDS

HARD_DISK = {"iops": 150, "bandwidth": "200MBps", "seek": "8ms"}


def fio(simclock, kind, disk, *jobs, **scenario):
    """The figures of each job, run one after another."""
    run = "fio --output-format=json --filename=/dev/sdb --direct=1 --ioengine=libaio --thread --stonewall".split()
    for number, job in enumerate(jobs):
        run += [f"--name={number}", *(f"--{option}" for option in job.split())]
    guest = {
        "kind": kind,
        "cpu": "free",
        "user": "root",
        "run": run,
        "disks": {"d": {"device": "/dev/sdb", "size": "1GiB", **disk}},
    }
    done = json.loads(simclock.run({"duration": "100s", "guests": {"a": guest}, **scenario}).stdout("a"))["jobs"]
    return [job["read"] if job["read"]["io_bytes"] else job["write"] for job in done]


@BOTH_KINDS
def test_a_hard_disk_seeks_only_between_sequences(simclock, kind):
    random, deep, large, reads, writes = fio(
        simclock,
        kind,
        HARD_DISK,
        "rw=randread bs=4k number_ios=200",
        "rw=randwrite bs=4k iodepth=16 number_ios=200",
        "rw=randread bs=1M iodepth=4 number_ios=50",
        "rw=read bs=64k size=32M",
        "rw=write bs=1M iodepth=4 size=32M",
    )
    assert random["iops"] == approx(1 / (8e-3 + 4096 / 200e6 + 80e-6), rel=0.02)
    assert deep["iops"] == approx(1 / (8e-3 + 4096 / 200e6), rel=0.02)
    assert large["iops"] == approx(1 / (8e-3 + MB / 200e6), rel=0.03)
    assert reads["bw_bytes"] == approx(32 * MB / (8e-3 + 512 * (65536 / 200e6 + 80e-6)), rel=0.03)
    assert writes["bw_bytes"] == approx(32 * MB / (8e-3 + 32 * MB / 200e6), rel=0.03)


@BOTH_KINDS
@pytest.mark.parametrize(
    "disk, latency, iops, bandwidth",
    [
        ({"like": "ssd"}, 130e-6, 94_000, 560e6),
        ({"like": "cloud", "iops": 4000}, 1e-3, 4000, 125 * MB),
        ({"like": "hdd"}, 11.64e-3, 1 / 11.58e-3, 174e6),
        ({"like": "nvme", "iops": 50_000}, 92e-6, 50_000, 3500e6),
    ],
)
def test_a_preset_has_its_data_sheets_figures_unless_they_are_overridden(
    simclock, kind, disk, latency, iops, bandwidth
):
    one, many, sequence = fio(
        simclock,
        kind,
        disk,
        "rw=randread bs=4k number_ios=100",
        f"rw=randread bs=4k iodepth=32 number_ios={max(200, int(iops / 10))}",
        f"rw=read bs=1M iodepth=4 size={min(256, int(bandwidth / MB))}M",
    )
    assert one["lat_ns"]["mean"] / 1e9 == approx(latency + 4096 / bandwidth, rel=0.02, abs=5e-6)
    assert (many["iops"], sequence["bw_bytes"]) == approx((iops, bandwidth), rel=0.04)


@BOTH_KINDS
def test_stalls_take_their_share_of_the_time(simclock, kind):
    disk = {"iops": 1_000_000, "bandwidth": "100MBps", "stalls": {"every": "100ms", "for": "25ms"}}
    [reads] = fio(simclock, kind, disk, "rw=read bs=256k iodepth=2 size=150M")
    assert reads["bw_bytes"] == approx(0.75 * 100e6, rel=0.02)
    assert reads["lat_ns"]["max"] / 1e9 == approx(25e-3 + 2 * 256 * 1024 / 100e6, rel=0.02)


STALLS_SEEN = """
fd, block, stalls = os.open("/dev/sdb", os.O_RDONLY | os.O_DIRECT), mmap.mmap(-1, 4096), []
while len(stalls) < 20:
    if (took := timed(os.preadv, fd, [block], 0)) > 3e-3:
        stalls.append((time.monotonic() - took, took))
report(*stalls)
"""


def test_stalls_are_drawn_from_the_seed_or_for_an_event_from_the_fault_seed(simclock):
    stalls = {"stalls": {"every": "50ms..150ms", "for": "10ms..20ms"}}

    def seen(is_event, **seeds):
        disk = {"device": "/dev/sdb", "latency": "1ms", **({} if is_event else stalls)}
        events = [{"at": "1ms", "guest": "a", "set": {"disks": {"d": stalls}}}] if is_event else []
        scenario = {**scenario_of(STALLS_SEEN, disks={"d": disk}), "events": events, **seeds}
        return json.loads(simclock.run(scenario).stdout("a"))

    first = seen(False, seed=1, fault_seed=1)
    periods = [later[0] - earlier[0] for earlier, later in zip(first, first[1:])]
    assert 0.049 < min(periods) < 0.08 and 0.12 < max(periods) < 0.151
    assert all(0.010 <= took < 0.0211 for _, took in first)
    assert seen(False, seed=1, fault_seed=2) == first != seen(False, seed=2, fault_seed=1)
    assert seen(True, seed=1, fault_seed=1) != seen(True, seed=1, fault_seed=2)


@BOTH_KINDS
def test_a_file_on_a_hard_disk_is_written_and_read_at_its_bandwidth(simclock, kind):
    script = """
    writing = timed(new, "/data/f", 64)
    fd = os.open("/data/f", os.O_RDONLY)
    report(writing, timed(lambda: [os.read(fd, MB) for _ in range(64)]))
    """
    times = figures_of(simclock, script, kind=kind, disks={"d": {"at": "/data", **HARD_DISK}})
    assert all(64 * MB / 200e6 < each < 64 * MB / 140e6 for each in times)


MISSES = """
files = [new(f"{folder}/f", 16) for folder in ("/a", "/b")]
for fd in files:
    os.posix_fadvise(fd, 0, 0, os.POSIX_FADV_RANDOM)
def misses(count):
    slow = [0, 0]
    for _ in range(count):
        for index, fd in enumerate(files):
            slow[index] += timed(os.pread, fd, 4096, random.randrange(4096) * 4096) > 50e-6
    return [each / count for each in slow]
misses(20000)
report(*misses(3000))
"""


@pytest.mark.parametrize("own, expected", [({}, [0.75, 0.75]), ({"cache": "12MiB"}, [0.5, 0.25])])
def test_disks_share_the_cache_unless_they_have_their_own(simclock, own, expected):
    disks = {"a": {"at": "/a"}, "b": {"at": "/b", **own}}
    assert figures_of(simclock, MISSES, disk={"cache": "8MiB"}, disks=disks) == approx(expected, abs=0.04)
