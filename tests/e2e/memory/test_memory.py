"""A guest's `memory`, and the cap on its processes."""

import json
import signal

import pytest

from support.harness import wait_for

GROW = """
import os, time
small = bytearray(20 << 20)
if os.fork() == 0:
    held = []
    while True:
        held.append(bytearray(8 << 20))
        print(8 * len(held), flush=True)
print("status", os.wait()[1])
"""
SHARE = """
import os, time
shared = bytearray(100 << 20)
for _ in range(4):
    if os.fork() == 0:
        own = bytearray({own} << 20)
        time.sleep(1)
        os._exit(0)
print(sorted(os.wait()[1] for _ in range(4)))
"""
MAP = """
import mmap, os, time
pages = mmap.mmap(os.open("data", os.O_RDONLY), 0, mmap.MAP_PRIVATE, mmap.PROT_READ)
assert all(pages[::4096])
while True:
    time.sleep(0.01)
"""


def python(script, **keys):
    return {"run": [{"command": ["python3", "-c", script]}], **keys}


@pytest.mark.parametrize("cpu", ["modelled", "free"])
def test_the_largest_process_is_killed_at_the_limit_on_any_hosts(simclock, cpu):
    guests = {"g": python(GROW, memory="128MiB", cpu=cpu, count=2)}
    run = simclock.run({"duration": "1min", "guests": guests})
    *grown, last = run.stdout("g0").splitlines()
    assert int(grown[-1]) in (96, 104)
    assert last == "status 9"
    assert any("out of memory" in warning and "killed python3" in warning for warning in run.warnings)
    guests["g"]["isolate"] = True
    assert simclock.run({"duration": "1min", "guests": guests}, hosts=2, cores=1).digest == run.digest


def test_what_forks_share_counts_once_and_what_they_add_counts_for_each(simclock):
    guests = {name: python(SHARE.format(own=own), memory="200MiB") for name, own in [("fits", 10), ("over", 28)]}
    run = simclock.run({"duration": "1min", "guests": guests})
    assert run.stdout("fits") == "[0, 0, 0, 0]\n"
    assert run.stdout("over") == "[0, 0, 0, 9]\n"


def test_a_process_that_makes_no_more_calls_is_killed_too(simclock):
    script = "held = bytearray(300 << 20)\nwhile True: pass"
    simclock.run({"duration": "1min", "guests": {"g": python(script, memory="64MiB", expect=137, cpu="modelled")}})


def test_programs_are_told_the_size(simclock):
    script = "grep MemTotal /proc/meminfo; getconf _PHYS_PAGES; cat /sys/fs/cgroup/memory.max"
    guests = {
        "shell": {"run": [{"command": ["sh", "-c", script]}], "memory": "1GiB"},
        "java": {"run": "java -XX:+PrintFlagsFinal -version", "memory": "1GiB", "cpu": "free"},
    }
    run = simclock.run({"duration": "1min", "guests": guests})
    assert run.stdout("shell").split() == ["MemTotal:", str(1 << 20), "kB", str(1 << 18), str(1 << 30)]
    assert ["size_t", "MaxHeapSize", "=", str(256 << 20)] in [
        line.split()[:4] for line in run.stdout("java").split("\n")
    ]


def test_a_guest_that_forks_without_end_is_capped_and_named(simclock):
    script = "i=0; while sleep 100 & do i=$((i + 1)); echo $i; done"
    guests = {"g": {"run": [{"command": ["dash", "-c", script]}], "expect": 2, "cpu": "free"}}
    run = simclock.run({"duration": "1min", "guests": guests})
    assert run.stdout("g").split()[-1] == "2047"
    assert "Cannot fork" in run.stderr("g")
    assert any("dash reached the limit of 2048 processes" in warning for warning in run.warnings)


def test_a_file_that_many_guests_map_counts_once_in_their_hosts_memory(simclock):
    size = 32 << 20
    (simclock.folder / "data").write_bytes(b"x" * size)
    guests = {"g": python(MAP, files=["data"], count=8, cpu="free")}
    run = simclock.start({"duration": "10000h", "guests": guests})
    wait_for(lambda: len([line for line in run.progress if line["virtual_ns"] > 1e9]) >= 3, "reports of memory")
    run.process.send_signal(signal.SIGINT)
    run.wait(None)
    (host,) = json.loads((run.dir / "usage.json").read_text())["hosts"]
    assert size < host["peak_memory_bytes"] < 6 * size
