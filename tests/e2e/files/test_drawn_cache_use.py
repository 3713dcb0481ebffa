"""Whatever the page cache's size and the other disks' state, a sound disk gives no error and no wrong byte.

DRAWN_SEEDS asks for more seeds.
"""

import os
import random

import pytest

from support.open_bugs import output_of
from support.python_guests import python
from support.small_programs import c_source, compile_c

OTHER_DISKS = [{"errors": "100%"}, {"bandwidth": "1KBps"}, {}, {"errors": "50%", "failed_sync": "clean"}]


def disks_with(sound, other):
    return {"sound": {"at": "/home/guest/sound", **sound}, "other": {"at": "/home/guest/other", **other}}


@pytest.mark.parametrize("seed", range(int(os.environ.get("DRAWN_SEEDS", 8))))
def test_a_sound_disk_gives_the_right_bytes(simclock, seed):
    chance = random.Random(seed)
    threads = chance.choice([1, 2, 4])
    room = chance.choice(
        [{"disk": {"cache": size}} for size in ("1MiB", "2MiB", "5MiB")] + [{"memory": f"{16 * threads + 4}MiB"}]
    )
    guest = {
        "run": [compile_c(simclock, c_source("files/drawn_cache_use.c")), str(seed), str(threads)],
        "cpu": chance.choice(["free", "modelled"]),
        "disks": disks_with({"like": chance.choice(["nvme", "cloud", "hdd"])}, OTHER_DISKS[seed % len(OTHER_DISKS)]),
        "keep": "none",
        **room,
    }
    assert output_of(simclock, guest, duration="3000s") == "right"


def test_scattered_loads_from_a_mapping_outlast_the_cache(simclock):
    script = """
import random
view, chance = mmap.mmap(uncached_file(1024), 0), random.Random(1)
view.madvise(mmap.MADV_RANDOM)
print(sum(view[chance.randrange(len(view))] == ord("x") for _ in range(10000)))
"""
    assert output_of(simclock, {"disk": {"cache": "1MiB"}, "cpu": "free", "run": python(script)}) == "10000"


def test_a_failing_disk_costs_a_sound_one_neither_its_cached_pages_nor_its_dirty_ones(simclock):
    script = """
block, hot = b"x" * (1 << 18), os.open("sound/hot", os.O_RDWR | os.O_CREAT)
def time_of(move):
    began = time.monotonic()
    for part in range(4):
        move(part * len(block))
    return time.monotonic() - began
read, write = lambda at: os.pread(hot, len(block), at), lambda at: os.pwrite(hot, block, at)
time_of(write), os.fsync(hot), time_of(read), time_of(read)
log = os.open("other/log", os.O_WRONLY | os.O_CREAT)
for _ in range(200):
    os.write(log, block)
time.sleep(1)
print(time_of(read) + time_of(write) < 0.01)
time.sleep(20)
os.fsync(log)
os.posix_fadvise(log, 0, 0, os.POSIX_FADV_DONTNEED)
print(open("other/log", "rb").read() == block * 200)
"""
    guest = {"disk": {"cache": "16MiB"}, "disks": disks_with({"latency": "100ms"}, {}), "cpu": "free"}
    failure = {"at": "0s", "guest": "a", "set": {"disks": {"other": {"errors": "100%"}}}, "for": "10s"}
    assert output_of(simclock, guest | {"run": python(script)}, events=[failure]).split() == ["True", "True"]
