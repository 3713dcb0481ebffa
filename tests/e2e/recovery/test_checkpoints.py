"""Checkpoints cost what has changed, and the packs that they share stay sound."""

import contextlib
import errno
import os
import signal

import pytest

from support.disk_faults import DiskFault
from support.harness import PROGRAMS, live_glob, wait_for
from support.recovering import OFTEN, until
from support.small_programs import compile_c

HEAP = 32 << 20
# Both processes hold a heap that cannot be compressed, and keep checking it. Only a page of it changes.
HOLDER = f"""
import os, random, time, zlib
child = os.fork()
heap = bytearray(random.Random(child == 0).randbytes({HEAP}))
for turn in range(10**9):
    heap[turn % 4096] = turn % 251
    if turn % 50 == 0:
        print(child == 0, zlib.crc32(memoryview(heap)[4096:]), flush=True)
    time.sleep(0.1)
"""
SCENARIO = {"duration": "1000h", "guests": {"holder": {"run": ["/usr/bin/python3", "-c", HOLDER], "cpu": "free"}}}


def packs(run, host="*"):
    sizes = {}
    for file in live_glob(run.dir, f"agents/{host}/runs/*/checkpoints/*/pack-*[0-9a-f]"):
        with contextlib.suppress(OSError):  # Pruned while we looked.
            sizes[file] = file.stat().st_size
    return sizes


def after_checkpoints(run, count):
    """Returns the size of every pack that was seen meanwhile."""
    seen = {}
    for _ in range(count):
        last = wait_for(lambda: run.progress, "progress")[-1]["checkpoint_ns"]
        until(run, lambda line: seen.update(packs(run)) or line["checkpoint_ns"] > last)
    return seen


def holding(simclock):
    run = simclock.start(SCENARIO, hosts=3, cores=1, host_timeout="1s", **OFTEN)
    until(run, lambda line: line["checkpoint_ns"] > 1e9)
    return run, after_checkpoints(run, 3)


def heaps_are_whole(run):
    shown = run.progress[-1]["virtual_ns"]
    until(run, lambda line: line["saved_until_ns"] > shown + 6e9)
    return len(set(run.stdout("holder").splitlines()[:-1])) == 2


def test_a_heap_that_stays_the_same_is_written_once_also_across_a_recovery(simclock):
    run, first = holding(simclock)
    assert 2 * 2 * HEAP < sum(packs(run).values()) < 2.5 * 2 * HEAP + (16 << 20)
    os.kill(next(host["pid"] for host in run.hosts if host["guests"]), signal.SIGKILL)
    later = after_checkpoints(run, 10)
    old = {file.name for file in first}
    assert sum({file.name: size for file, size in later.items() if file.name not in old}.values()) < HEAP / 2
    assert run.summary["recoveries"][0]["resumed_from_ns"] > 1e9 and heaps_are_whole(run)


def rot(file):
    with file.open("r+b") as opened:
        os.pwrite(opened.fileno(), bytes([os.pread(opened.fileno(), 1, 9000)[0] ^ 1]), 9000)


@pytest.mark.parametrize("damage", [os.unlink, rot])
def test_an_old_pack_that_is_lost_is_copied_again_before_it_is_needed(simclock, damage):
    run, _ = holding(simclock)
    sizes = packs(run)
    victim = max(sizes, key=sizes.get)
    sound = victim.read_bytes()
    damage(victim)
    wait_for(lambda: victim.name in str(run.summary["recoveries"]), "the damage to be found")
    after_checkpoints(run, 2)
    assert sum(file.read_bytes() == sound for file in packs(run) if file.name == victim.name) >= 2
    assert heaps_are_whole(run)


def test_check_estimates_disk_for_each_copy(simclock):
    scenario = simclock.scenario_file({"duration": "1s", "guests": {"a": {"count": 10, "run": "true"}}})
    for hosts, size in [(1, "150 MB"), (3, "300 MB")]:
        assert f"up to {size} for checkpoints" in simclock("check", scenario, hosts=hosts).stdout


@pytest.mark.parametrize("doubts", [False, True])
def test_state_that_is_not_read_again_misses_no_change(simclock, monkeypatch, doubts):
    if doubts:
        monkeypatch.setenv("SIMCLOCK_DOUBT_PAGES", "1")
    program = compile_c(simclock, (PROGRAMS / "cold_state.c").read_text())
    scenario = {"duration": "10s", "guests": {"a": {"run": [program, "twice"]}, "b": {"run": program}}}
    with simclock.held_at(0.3) as gate:
        run = simclock.start(scenario, hosts=5, cores=1, **OFTEN)
        for tenths in range(3, 48, 3):
            gate.move_to(tenths * 10**8)
            until(run, lambda line: line["checkpoint_ns"] == tenths * 10**8)
            if tenths in (24, 45):
                os.kill(next(host["pid"] for host in run.hosts if host["guests"]), signal.SIGKILL)
    run.wait()
    assert run.stdout("a") + run.stdout("b") == "right\n" * 3
    assert [recovery["resumed_from_ns"] for recovery in run.summary["recoveries"]] == [24 * 10**8, 45 * 10**8]
    assert run.digest == simclock.run(scenario).digest


# All of its 2 MB change between any two checkpoints, and what it prints depends on every byte.
CHURNER = """
import random, time, zlib
heap = b""
for turn in range(40):
    heap = random.Random(zlib.crc32(heap)).randbytes(2 << 20)
    time.sleep(0.05)
    print(zlib.crc32(heap))
"""


@pytest.mark.parametrize("fault_is", ["a crash", "a full disk"])
def test_a_checkpoint_that_is_written_while_the_run_goes_on_counts_only_when_whole(simclock, make_rig, fault_is):
    scenario = {"duration": "9s", "guests": {"a": {"run": ["/usr/bin/python3", "-c", CHURNER], "host": 0}}}
    rig = make_rig(3)
    fault = DiskFault(simclock).restart_agent(rig, 0)
    with simclock.held_at(0.5) as gate:
        run = rig.start(scenario, host_timeout="60s", **OFTEN)
        for instant in (500_000_000, 700_000_000):
            gate.move_to(instant)
            until(run, lambda line: line["checkpoint_ns"] == instant)
        fault.begin("write", "*/pack-*", error=0 if fault_is == "a crash" else errno.ENOSPC)
        gate.move_to(800_000_000)
        wait_for(lambda: fault.has_struck, "a pack to be written")
        gate.move_to(1_500_000_000)
        until(run, lambda line: line["virtual_ns"] == 1.5e9)
        assert run.progress[-1]["checkpoint_ns"] == 7e8
        if fault_is == "a crash":
            rig.kill_agent(0)
        else:
            wait_for(lambda: "did not fit" in str(run.warnings), "the warning")
            fault.end()
            gate.move_to(1_700_000_000)
            until(run, lambda line: line["checkpoint_ns"] == 1.7e9)
            os.kill(rig.workers(0)[0], signal.SIGKILL)
    assert run.wait().summary["recoveries"][-1]["resumed_from_ns"] == (7e8 if fault_is == "a crash" else 1.7e9)
    assert run.digest == simclock.run(scenario).digest
