"""A mapped file lies on the host's disk, and takes its memory only as a cache."""

import contextlib
import json
import os
import signal
from pathlib import Path

import pytest

from support.harness import PROGRAMS, family_of, live_glob, live_packs, wait_for
from support.recovering import OFTEN, until
from support.small_programs import compile_c
from support.vm_harness import python

MIB = 1 << 20


def scenario_of(simclock, cpu="free"):
    program = compile_c(simclock, (PROGRAMS / "files/large_mapping.c").read_text())
    return {"duration": "100s", "guests": {"a": {"run": program, "memory": "16MiB", "cpu": cpu}}}


def bytes_in_memory(run):
    files = {}
    for pid in family_of(run.process.pid):
        for link in live_glob(Path(f"/proc/{pid}/fd"), "*"):
            with contextlib.suppress(OSError):
                if "memfd:guest-file" in os.readlink(link):
                    files[link.stat().st_ino] = link.stat().st_blocks * 512
    return sum(files.values())


def test_a_mapped_file_takes_half_the_guests_memory_and_its_damage_is_found(simclock):
    scenario = scenario_of(simclock)
    with simclock.held_at(1) as gate:
        run = simclock.start(scenario, hosts=3, cores=1, checkpoint_every="1h")
        until(run, lambda line: line["virtual_ns"] == gate.nanoseconds)
        assert 0 < bytes_in_memory(run) <= 9 * MIB
        for file in live_packs(run.dir):
            file.write_bytes(b"x" * file.stat().st_size)
    assert "this host's disk has changed" in run.wait().summary["recoveries"][0]["cause"]
    assert run.stdout("a") == "right\n" * 2


@pytest.mark.parametrize("use", ["view.madvise(mmap.MADV_REMOVE)", "os.wait() if os.fork() else os.abort()"])
def test_a_hole_or_a_core_dump_keeps_to_the_caches_limit(simclock, use):
    code = f"""
import mmap, resource
resource.setrlimit(resource.RLIMIT_CORE, (-1, -1))
fd = os.open("/tmp", os.O_RDWR | os.O_TMPFILE)
for _ in range(48): os.write(fd, os.urandom((1 << 20) - 1) + b"x")
view = mmap.mmap(fd, 0)
time.sleep(1.5)
{use}
print(view[-1], flush=True)
time.sleep(3)
"""
    is_hole = "REMOVE" in use
    with simclock.held_at(1) as gate:
        guest = python(code, "process", cpu="free", memory="32MiB")
        run = simclock.start({"duration": "9s", "guests": {"a": guest}}, cores=1, checkpoint_every="1h")
        until(run, lambda line: line["virtual_ns"] == gate.nanoseconds)
        if is_hole:  # To read in what it removes would now end the worker.
            for file in wait_for(lambda: live_packs(run.dir), "the file's blocks"):
                os.truncate(file, 0)
        gate.move_to(3 * 10**9)
        until(run, lambda line: line["virtual_ns"] == gate.nanoseconds)
        assert bytes_in_memory(run) <= 17 * MIB
    assert run.wait().stdout("a") == ("0\n" if is_hole else "120\n") and not run.summary["recoveries"]


def test_a_cache_counts_in_its_hosts_peak_memory(simclock):
    code = """
import mmap
fd = os.open("/tmp/file", os.O_RDWR | os.O_CREAT)
for _ in range(64): os.write(fd, b"x" * (1 << 20))
view = mmap.mmap(fd, 0)
print(view.find(b"y"))
time.sleep(2)
"""
    with simclock.held_at(1) as gate:
        run = simclock.start({"duration": "9s", "guests": {"a": python(code, "process", cpu="free")}}, cores=1)
        reached = until(run, lambda line: line["virtual_ns"] == gate.nanoseconds).progress[-1]["wall_seconds"]
        # The clock is told at once, but memory only with the next heartbeat, which must come within the host timeout.
        until(run, lambda line: line["wall_seconds"] > reached + 5)
    [host] = json.loads((run.wait().dir / "usage.json").read_text())["hosts"]
    assert host["peak_memory_bytes"] > 64 * MIB


def test_a_large_file_of_the_host_is_not_copied_to_be_mapped(simclock, shared):
    path = shared / "large"
    with path.open("wb") as file:
        os.pwrite(file.fileno(), b"last", 800 * MIB)
    code = f"""
import mmap
view = mmap.mmap(os.open("{path}", os.O_RDONLY), 0, mmap.MAP_PRIVATE)
view[1] = 7
for _ in range(2):
    print(view[:2], view[-4:], flush=True)
    time.sleep(2)
"""
    with simclock.held_at(1) as gate:
        run = simclock.start({"duration": "9s", "guests": {"a": python(code, "process")}}, hosts=3, cores=1, **OFTEN)
        until(run, lambda line: line["checkpoint_ns"] == gate.nanoseconds)
        assert 0 < bytes_in_memory(run) < MIB
        os.kill(next(host["pid"] for host in run.hosts if host["guests"]), signal.SIGKILL)
    assert run.wait().stdout("a") == "b'\\x00\\x07' b'last'\n" * 2


@pytest.mark.parametrize("cpu, doubts", [("free", False), ("modelled", True)])
def test_a_mapped_file_larger_than_its_cache_comes_through_crashes(simclock, monkeypatch, cpu, doubts):
    scenario = scenario_of(simclock, cpu)
    plain = simclock.start(scenario, cores=1, checkpoint_every="1h").wait()
    if doubts:
        monkeypatch.setenv("SIMCLOCK_DOUBT_PAGES", "1")
    with simclock.held_at(1) as gate:
        run = simclock.start(scenario, hosts=5, cores=1, **OFTEN)
        for seconds in (1, 2, 3):
            gate.move_to(seconds * 10**9)
            until(run, lambda line: line["checkpoint_ns"] == gate.nanoseconds)
            if seconds > 1:
                os.kill(next(host["pid"] for host in run.hosts if host["guests"]), signal.SIGKILL)
    assert run.wait().stdout("a") == "right\n" * 2
    assert [recovery["resumed_from_ns"] for recovery in run.summary["recoveries"]] == [2e9, 3e9]
    assert run.digest == plain.digest
