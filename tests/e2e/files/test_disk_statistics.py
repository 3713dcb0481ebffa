"""What /proc, /sys and getrusage tell a guest of its cache and its disk, beside what Linux tells a VM."""

import json

import pytest

from support.vm_harness import python

FIGURES = """
import json, mmap, resource
def figures():
    found = {line.split()[0].rstrip(":"): int(line.split()[1]) for name in ("meminfo", "vmstat") for line in open("/proc/" + name)}
    return {**found, "now": time.monotonic() * 1000, **more()}
def during(action):
    before = figures()
    action()
    return {name: value - before[name] for name, value in figures().items()}
fd = os.open("file", os.O_RDWR | os.O_CREAT)
data = bytes(1 << 20)
def read_cold():
    os.posix_fadvise(fd, 0, 0, os.POSIX_FADV_DONTNEED)
    for mebibyte in range(32): os.pread(fd, 1 << 20, mebibyte << 20)
def fault():
    os.posix_fadvise(fd, 0, 0, os.POSIX_FADV_DONTNEED)
    view = mmap.mmap(fd, 0)
    view.madvise(mmap.MADV_RANDOM)
    for mebibyte in range(32): view[mebibyte << 20]
steps = {
    "write": lambda: [os.write(fd, data) for _ in range(32)],
    "sync": lambda: os.fsync(fd),
    "idle": lambda: time.sleep(1),
    "read": read_cold,
    "fault": fault,
    "shm": lambda: open("/dev/shm/file", "wb").write(data * 8),
}
figures()
print(json.dumps({name: during(step) for name, step in steps.items()}))
"""
OF_THE_DEVICE = """
def more():
    line, usage = open("/proc/diskstats").read().split(), resource.getrusage(resource.RUSAGE_SELF)
    assert line[3:] == open("/sys/block/vda/stat").read().split()
    names = "reads _ sectors_read _ writes _ sectors_written _ in_flight busy _ _ _ _ _ flushes _".split()
    return {**dict(zip(names, map(int, line[3:]), strict=True)), "in": usage.ru_inblock, "out": usage.ru_oublock, "major": usage.ru_majflt}
"""
KIB = 32 << 10


def figures_of(simclock, kind, more):
    guest = python(more + FIGURES, kind, cpu="free", memory="512MiB", disk={"bandwidth": "50MBps"})
    return json.loads(simclock.run({"duration": "60s", "guests": {"a": guest}}).stdout("a"))


@pytest.mark.parametrize("kind", ["process", "vm"])
def test_the_cache_and_the_transfers_are_counted(simclock, kind):
    found = figures_of(simclock, kind, "more = dict")
    expected = {
        "write": {"Dirty": KIB, "Cached": KIB, "nr_dirty": KIB / 4},
        "sync": {"Dirty": -KIB, "pgpgout": KIB},
        "read": {"pgpgin": KIB},
        "shm": {"Shmem": KIB / 4, "Cached": KIB / 4},
    }
    for step, figures in expected.items():
        for name, value in figures.items():
            assert found[step][name] == pytest.approx(value, rel=0.1), (step, name)
    # Linux also takes memory for its records of those pages.
    assert KIB <= -found["write"]["MemFree"] < 1.25 * KIB


def test_the_device_and_the_process_count_what_arithmetic_gives(simclock):
    found = figures_of(simclock, "process", OF_THE_DEVICE)
    assert (found["write"]["out"], found["write"]["writes"]) == (2 * KIB, 0)
    sync, read = found["sync"], found["read"]
    assert (sync["writes"], sync["sectors_written"], sync["flushes"], sync["in_flight"]) == (128, 2 * KIB, 1, 0)
    assert sync["busy"] == pytest.approx(sync["now"], abs=2) == pytest.approx(KIB * 1024 / 50e3, abs=2)
    assert found["idle"]["busy"] == 0
    assert read["sectors_read"] == read["in"] == 2 * KIB
    assert found["fault"]["major"] == found["fault"]["pgmajfault"] == found["fault"]["reads"] == 32
