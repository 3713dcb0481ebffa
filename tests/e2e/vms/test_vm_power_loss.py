"""What a VM's disk, and its results, hold after a `kill`. Process guests have to agree."""

import json
import os

import pytest

from support.harness import PROGRAMS
from support.small_programs import c_source, compile_c
from support.vm_harness import one_vm, python

pytestmark = pytest.mark.usefixtures("vm_kernel")
in_both_kinds = pytest.mark.parametrize("kind", ["vm", "process"])
RESTART = [{"at": "1s", "kill": "box", "for": "1s"}]
WITH_URING = ["-Wl,--no-as-needed", "-luring", "-w"]


def after_a_restart(simclock, before, after, **keys):
    script = f"import ctypes\nif time.monotonic() > 101:\n    {after}\n    exit()\n{before}\ntime.sleep(9)"
    return simclock.run({"duration": "9s", "guests": {"box": python(script, **keys)}, "events": RESTART}).stdout("box")


@pytest.mark.parametrize("work", ["open", "chown", "replace"])
def test_work_in_flight_gets_no_further(simclock, tmp_path, work):
    (tmp_path / "data").mkdir()
    (tmp_path / "data/table").write_bytes(b"o" * 512 * 8192)
    program = compile_c(simclock, c_source("vms/work_in_flight.c"), *WITH_URING)
    box = {"kind": "vm", "run": [program, work], "user": "root", "mounts": {"/data": "data"}, "disk": {"crash": "torn"}}
    run = simclock.run({"duration": "9s", "guests": {"box": box}, "events": [{**RESTART[0], "at": "1002ms"}]})
    assert run.stdout("box") == "8192 old, 0 other\n"


@in_both_kinds
@pytest.mark.parametrize("seed", range(1, 1 + int(os.environ.get("TEAR_SEEDS", 1))))
def test_a_torn_sector_holds_something_that_it_held_since_its_last_sync(simclock, kind, seed):
    disk = {"crash": "torn", "latency": "2ms", "fsync": "3ms"}
    box = python((PROGRAMS / "vms/drawn_changes.py").read_text(), kind, disk=disk, expect="running")
    events = [{"at": f"{250 * turn + seed}ms", "kill": "box", "for": "1ms"} for turn in range(1, 16)]
    run = simclock.run({"duration": "4s", "seed": seed, "guests": {"box": box}, "events": events})
    versions, torn = {}, 0
    for word, name, marks in map(json.loads, run.stdout("box").splitlines()):
        earlier = versions.setdefault(name, [[]])
        if word == "found":
            assert min(map(len, earlier)) <= len(marks) <= max(map(len, earlier))
            for sector, mark in enumerate(marks):
                assert mark in {version[sector] if sector < len(version) else 0 for version in earlier}, (name, sector)
            torn += marks not in earlier
        versions[name] = earlier + [marks] if word == "may" else [marks]
    assert torn >= 10


@in_both_kinds
def test_what_a_synced_wipe_removed_stays_away(simclock, kind):
    before = """
log = os.open("log", os.O_RDWR | os.O_CREAT)
os.pwrite(log, b"o" * 2**19, 0), os.fsync(log)
ctypes.CDLL(None).fallocate(log, 0x10, ctypes.c_long(0), ctypes.c_long(2**19)), os.fsync(log)
os.pwrite(log, b"n" * 2**19, 0)
os.posix_fadvise(log, 0, 2**18, os.POSIX_FADV_DONTNEED)"""
    sectors = after_a_restart(simclock, before, "print(open('log').read()[::512])", kind=kind, disk={"crash": "torn"})
    assert set(sectors) == set("n\0\n")
    # The first half was on the disk, and the second only in the cache. This is five standard deviations.
    assert abs(sectors[:512].count("n") - 256) < 57 and abs(sectors[512:].count("n") - 256) < 57


@in_both_kinds
@pytest.mark.parametrize("free", ["os.ftruncate(log, 0)", "ctypes.CDLL(None).fallocate(log, 3, None, 2**18)"])
def test_sectors_do_not_land_in_blocks_whose_freeing_was_lost(simclock, kind, free):
    before = f"""
log = os.open("log", os.O_RDWR | os.O_CREAT)
os.pwrite(log, b"o" * 2**17, 0), os.fsync(log)
{free}
os.pwrite(log, b"n" * 2**17, 0)
os.posix_fadvise(log, 0, 2**16, os.POSIX_FADV_DONTNEED)"""
    sectors = after_a_restart(simclock, before, "print(open('log').read()[::512])", kind=kind, disk={"crash": "torn"})
    assert sectors == "o" * 256 + "\n"


def test_sectors_do_not_land_where_a_lost_collapse_would_have_put_them(simclock):
    before = """
log = os.open("log", os.O_RDWR | os.O_CREAT)
os.write(log, b"a" * 2**15 + b"b" * 2**15), os.fsync(log)
assert ctypes.CDLL(None).fallocate(log, 0x08, ctypes.c_long(0), ctypes.c_long(2**15)) == 0
os.pwrite(log, b"B" * 2**15, 0)"""
    sectors = after_a_restart(simclock, before, "print(open('log').read()[::512])", disk={"crash": "torn"})
    assert sectors.lower() == "a" * 64 + "b" * 64 + "\n"


@in_both_kinds
def test_a_synchronous_write_below_an_unsynced_one_survives(simclock, kind):
    before = """
log = os.open("log", os.O_RDWR | os.O_CREAT)
os.write(log, b"a" * 1024), os.fsync(log), os.pwrite(log, b"b" * 4096, 4096)
os.pwrite(os.open("log", os.O_RDWR | os.O_DSYNC), b"record", 2048)"""
    assert after_a_restart(simclock, before, "print(open('log').read()[2048:2054])", kind=kind) == "record\n"


def test_a_boot_keeps_the_modes_and_owners_of_the_guests_own_folders(simclock):
    before = "for path in '.', '/tmp', '/var/tmp':\n    os.chmod(path, 0o700), os.chown(path, 5, 6)\nos.sync()"
    after = "os.system('stat -c %a:%u:%g . /tmp /var/tmp')"
    assert after_a_restart(simclock, before, after, user="root").split() == ["700:5:6"] * 3


@pytest.mark.parametrize("events", [[], [{"at": "1s", "kill": "box"}]], ids=["running", "killed"])
def test_the_results_have_what_is_mounted_in_the_working_folder(simclock, events):
    mounts = {
        "/home/guest/data": {"empty": True},
        "/home/guest/data/inner/given": {"text": "given"},
        "/home/guest/state": {"text": "term=0"},
        "/home/guest/cache": {"tmpfs": True},
        "/elsewhere": {"empty": True},
    }
    script = "echo rows > data/table; echo term=7 > state; echo own > own; echo gone > cache/gone; sync; sleep 99"
    run = simclock.run({**one_vm(script, events, mounts=mounts, expect="any"), "duration": "2s", "end_early": False})
    top = run.files("box")
    kept = {str(path.relative_to(top)): path.read_text() for path in top.rglob("*") if path.is_file()}
    assert kept == {"data/table": "rows\n", "data/inner/given": "given", "state": "term=7\n", "own": "own\n"}
