"""A host keeps each distinct block of its guests' files once, and its checkpoints share those."""

import contextlib
import csv
import os
import shutil
import signal
import time
from pathlib import Path
from random import Random

import pytest

from support.harness import PROGRAMS, bytes_in, children_of, family_of, live_glob, live_packs, wait_for
from support.recovering import OFTEN, run_to, until
from support.small_programs import compile_c

MIB = 1 << 20
QUICK_DISK = {"latency": "1ns", "iops": 10**9, "bandwidth": "1000GBps"}


def churners(simclock, count, megabytes, pooled, changes, **keys):
    program = compile_c(simclock, (PROGRAMS / "files/churner.c").read_text())
    guests = {"count": count, "run": f"{program} {megabytes} {pooled} {changes} 40", "cpu": "free", "disk": QUICK_DISK}
    return {"duration": "100s", "guests": {"g": {**guests, "access": {"latency": "5ms"}, **keys}}}


def disk_of_hosts(run):
    files = live_glob(run.dir, "agents/*/runs/*/checkpoints/*/*") + live_packs(run.dir)
    return bytes_in(files)


def check_right(run, plain):
    assert run.wait().digest == plain.wait().digest
    assert {file.read_text() for file in live_glob(run.dir, "guests/g*/stdout")} == {"0 wrong\n"}


@pytest.mark.parametrize("source", ["cat /dev/zero", "yes pattern"])
def test_zeros_or_one_pattern_take_next_to_no_disk(simclock, source):
    script = f"{source} | dd of=/tmp/f bs=1M count=256 iflag=fullblock; sleep 2; {source} | cmp -n 256M - /tmp/f"
    scenario = {"duration": "9s", "guests": {"a": {"run": ["sh", "-ec", script], "cpu": "free", "disk": QUICK_DISK}}}
    with simclock.held_at(1) as gate:
        run = run_to(simclock.start(scenario, hosts=2, **OFTEN), gate, 1)
        assert disk_of_hosts(run) < 5 * MIB
    run.wait()


def test_what_is_written_once_takes_twice_its_size_on_two_hosts(simclock):
    with simclock.held_at(1) as gate:
        run = simclock.start(churners(simclock, 4, 16, 0, 0), hosts=2, placement="spread", **OFTEN)
        assert 2 * 64 * MIB < disk_of_hosts(run_to(run, gate, 1)) < 2.1 * 64 * MIB
    run.wait()


def test_the_workers_of_a_host_share_their_blocks(simclock):
    with simclock.held_at(1) as gate:
        run = simclock.start(churners(simclock, 4, 32, 100, 0), cores=4, placement="spread", **OFTEN)
        [host] = until(run, lambda line: line["checkpoint_ns"] == gate.nanoseconds).hosts
        assert len(children_of(host["pid"])) > 1
        assert 8 * MIB <= bytes_in(live_packs(run.dir)) < 9 * MIB
    run.wait()


@pytest.mark.parametrize("loses_its_maker", [False, True])
def test_what_two_hosts_guests_have_in_common_is_kept_twice(simclock, loses_its_maker):
    script = "seq 3000000 | base64 >f; sleep 4; seq 3000000 | base64 | cmp - f && echo 0 wrong"
    guests = {"count": 2, "host": "{{index}}", "run": ["sh", "-c", script], "cpu": "free", "disk": QUICK_DISK}
    scenario = {"duration": "9s", "guests": {"g": {**guests, "access": {"latency": "5ms"}}}}
    with simclock.held_at(1) as gate:
        run = run_to(simclock.start(scenario, hosts=3, **OFTEN), gate, 1)
        one_copy = bytes_in(live_packs(run.dir / "agents/host0"))
        assert one_copy > 10 * MIB
        # The later host lets go of its own packs in the background, and a checkpoint after that no longer has them.
        wait_for(lambda: not live_glob(run.dir, "agents/host1/runs/*/scratch/*/work/blocks-*/[12]"), "the merge")
        run_to(run, gate, 3)
        wait_for(lambda: disk_of_hosts(run) < 2.4 * one_copy, "the pruning")
        if loses_its_maker:
            os.kill(run.hosts[0]["pid"], signal.SIGKILL)
            until(run, lambda line: line["epoch"] > 1)
    plain = simclock.start(scenario, hosts=3)
    check_right(run, plain)
    assert run.everything_guests_left() == plain.everything_guests_left()
    assert [recovery["resumed_from_ns"] for recovery in run.summary["recoveries"]] == [3e9] * loses_its_maker


def test_rewritten_blocks_give_their_room_back(simclock):
    with simclock.held_at(3):
        run = simclock.start(churners(simclock, 1, 16, 0, 1000), checkpoint_every="1h")
        until(run, lambda line: line["virtual_ns"] == 3e9)
        wait_for(lambda: bytes_in(live_packs(run.dir)) < 1.5 * 16 * MIB + 5 * MIB, "the dead blocks to go")
    assert run.wait().stdout("g0") == "0 wrong\n"


def test_a_checkpoint_of_rewritten_files_has_next_to_no_dead_blocks(simclock):
    scenario = churners(simclock, 1, 48, 0, 200)
    with simclock.held_at(2) as gate:
        run = simclock.start(scenario, hosts=3, checkpoint_every="1h")
        until(run, lambda line: line["virtual_ns"] == 2e9)
        run.process.send_signal(signal.SIGINT)
        run.wait(status=None)
    assert 2 * 48 * MIB < bytes_in(live_glob(run.dir, "agents/*/runs/*/checkpoints/*/*")) < 2.25 * 48 * MIB
    resumed = simclock.start_resume(run.dir).wait()
    assert resumed.stdout("g0") == "0 wrong\n"
    assert resumed.summary["recoveries"][-1]["resumed_from_ns"] == gate.nanoseconds


def test_workers_save_equal_final_files_once(simclock):
    """Each file lies thinly among blocks that are not saved, so its blocks have to be gathered."""
    program = compile_c(simclock, (PROGRAMS / "two_files_in_turn.c").read_text())
    guests = {
        f"g{number}": {"run": f"{program} 9 14 400 {number + 1}", "cpu": "free", "access": {"latency": "50ms"}}
        for number in range(4)
    }
    scenario = {"duration": "100s", "guests": guests}
    run = simclock.run(scenario, cores=4, placement="spread")
    assert len(live_glob(run.dir, "agents/host0/runs/*/files/*/catalog*")) > 1
    assert bytes_in(live_glob(run.dir, "agents/host0/runs/*/files/*/*")) < 1.9 * 9 * 400 * 4096
    assert len({(run.dir / "guests" / guest / "files/kept").read_bytes() for guest in guests}) == 1


def test_collecting_leaves_the_records_their_room(simclock, make_rig):
    rig = make_rig(1)
    rig.resize_disk(0, "170m")
    run = rig.start(churners(simclock, 1, 80, 0, 600), checkpoint_every="300ms", host_timeout="60s")
    free = []
    while run.status is None:
        free.append(shutil.disk_usage(rig.data(0)).free)
        time.sleep(0.002)
    assert run.wait().stdout("g0") == "0 wrong\n" and min(free) > 4 * MIB
    assert not any("No space left" in recovery["cause"] for recovery in run.summary["recoveries"])


@pytest.mark.parametrize("fault", [{"corrupt": "g0", "files": "f", "bits": 50}, {"kill": "g0", "for": "100ms"}])
def test_a_fault_of_one_guests_disk_leaves_equal_blocks_of_others_alone(simclock, fault):
    script = "[ -e f ] || { seq 99999 >f; sync; seq 99999 | rev | dd of=f conv=notrunc; sleep 2; }; md5sum <f"
    guests = {"g": {"count": 2, "run": ["sh", "-c", script], "cpu": "free", "disk": {"crash": "torn"}}}
    struck = simclock.run({"duration": "9s", "guests": guests, "events": [{"at": "1s", **fault}]}, cores=1)
    plain = simclock.run({"duration": "9s", "guests": guests}, cores=1)
    assert struck.stdout("g0") != struck.stdout("g1") == plain.stdout("g1") == plain.stdout("g0")


def test_churned_blocks_come_through_lost_hosts_dead_workers_and_a_resume(simclock):
    scenario = churners(simclock, 6, 6, 50, 200)
    with simclock.held_at(1) as gate:
        run = run_to(simclock.start(scenario, hosts=5, placement="spread", **OFTEN), gate, 1)
        os.kill(next(host["pid"] for host in run.hosts if host["guests"]), signal.SIGKILL)
        until(run, lambda line: line["epoch"] > 1)
        run_to(run, gate, 2)
        os.kill(next(worker for host in run.hosts for worker in children_of(host["pid"])), signal.SIGKILL)
        run_to(run, gate, 3)
        run.process.kill()
        run.wait(status=None)
    resumed = simclock.start_resume(run.dir)
    check_right(resumed, simclock.start(scenario))
    assert resumed.summary["recoveries"][-1]["resumed_from_ns"] == 3e9


def test_a_shared_block_that_a_disk_damages_is_mended_from_the_other_copy(simclock):
    scenario = churners(simclock, 4, 16, 100, 0, host=0)
    with simclock.held_at(1) as gate:
        run = run_to(simclock.start(scenario, hosts=3, checkpoint_every="500ms"), gate, 1)
        pack = max(live_packs(run.dir), key=os.path.getsize)
        before = pack.stat()
        with pack.open("r+b") as opened:
            opened.write(b"spoilt" * 5000)
        os.utime(pack, ns=(before.st_atime_ns, before.st_mtime_ns))
    check_right(run, simclock.start(scenario))
    assert [recovery["resumed_from_ns"] >= 1e9 for recovery in run.summary["recoveries"]] == [True]


def test_runs_from_a_saved_state_share_its_blocks_and_leave_it_as_it_was(simclock):
    scenario = churners(simclock, 2, 8, 50, 200)
    scenario["guests"]["idle"] = {"run": "sleep 4"}
    scenario["events"] = [{"at": "2s..3s", "for": "100ms", "pause": "idle"}]
    simclock("run", simclock.scenario_file(scenario), until="1s", save="warm", cores=2)
    plain = simclock.start(scenario)
    for cores in (1, 2):
        run = simclock.start(scenario, cores=cores, **{"from": "warm"})
        check_right(run, plain)
        assert "time 0" not in run.said
    study = simclock.run(scenario, vary="fault_seed=1..2", cores=4096)
    assert "share their first" in study.said
    digests = {row["digest"] for row in csv.DictReader((study.dir / "runs.csv").open())}
    assert digests == {plain.digest}  # The pause leaves no trace.


# It has a file's bytes in memory at an odd address, and a heap that all have. Later it removes the file and changes both.
HOLDER = """
import hashlib, os, random, time
own = bytearray(b"odd" + random.Random(os.uname().nodename).randbytes(8 << 20))
common = bytearray(random.Random(0).randbytes(8 << 20))
with open("f", "wb") as file:
    file.write(memoryview(own)[3:])
time.sleep(1.5)
os.remove("f")
for step in range(25):
    own[step * 300007] ^= 1
    common[step * 300007] ^= 1
    time.sleep(0.1)
print(hashlib.sha256(own + common).hexdigest())
"""


def holders(count):
    guests = {"count": count, "run": [{"command": ["python3", "-c", HOLDER]}], "cpu": "free", "disk": QUICK_DISK}
    guests["env"] = {"MALLOC_MMAP_THRESHOLD_": "131072"}  # So that Python's passing copies leave no pages.
    return {"duration": "9s", "guests": {"g": {**guests, "access": {"latency": "5ms"}}}}


def test_memory_that_copies_a_file_or_that_other_workers_have_takes_no_more_disk(simclock):
    with simclock.held_at(1) as gate:
        run = simclock.start(holders(4), cores=4, placement="spread", **OFTEN)
        [host] = until(run, lambda line: line["checkpoint_ns"] == gate.nanoseconds).hosts
        assert len(children_of(host["pid"])) > 2
        # Four files, the common heap twice, and Python's own pages. All the copies would take 96 MiB.
        wait_for(lambda: disk_of_hosts(run) < (4 * 8 + 2 * 8 + 16) * MIB, "the pruning")
    run.wait()


def test_pages_that_were_borrowed_from_a_removed_file_come_through_a_lost_host(simclock):
    simclock.check_crash_changes_nothing(holders(4), simclock.start(holders(4)), after=2)


def test_a_second_copy_takes_from_the_network_only_the_blocks_that_its_host_lacks(simclock, make_rig):
    script = "import random, time; open('f', 'wb').write(random.Random(0).randbytes(64 << 20)); time.sleep(2)"
    guests = {"count": 2, "host": "{{index}}", "run": [{"command": ["python3", "-c", script]}], "cpu": "free"}
    scenario = {"duration": "9s", "guests": {"g": {**guests, "disk": QUICK_DISK, "access": {"latency": "5ms"}}}}
    rig = make_rig(2)
    with simclock.held_at(1) as gate:
        run = run_to(rig.start(scenario, host_timeout="60s", **OFTEN), gate, 1)
        for agent in (rig.agents[0], rig.agents[1]):
            cards = Path(f"/proc/{agent.pid}/net/dev").read_text().splitlines()[2:]
            assert 0 < sum(int(card.split(":")[1].split()[0]) for card in cards) < 32 * MIB
    assert (run.wait().files("g0") / "f").read_bytes() == Random(0).randbytes(64 << 20)


def bytes_in_removed_packs(run):
    held = 0
    for pid in family_of(run.process.pid):
        for link in live_glob(Path(f"/proc/{pid}/fd"), "*"):
            with contextlib.suppress(OSError):
                status = link.stat()
                held += status.st_size if "/blocks-" in os.readlink(link) and status.st_nlink == 0 else 0
    return held


@pytest.mark.parametrize("kind", ["process", "vm"])
def test_packs_that_a_guest_has_read_give_their_room_back(simclock, vm_kernel, kind):
    """It writes a file in one second, and reads and replaces it in the next, when a checkpoint has its pack too."""
    script = """for second in 1 2 3; do
        dd if=/dev/urandom of=f bs=1M count=1 oflag=direct conv=notrunc; sleep 1; dd if=f of=/dev/null bs=1M iflag=direct
    done; while sleep 0.5; do :; done"""
    guest = {"kind": kind, "run": ["sh", "-ec", script], "cpu": "free", "disk": QUICK_DISK, "expect": "running"}
    with simclock.held_at(0.5) as gate:
        run = simclock.start({"duration": "40s", "guests": {"a": guest}}, hosts=2, cores=1, **OFTEN)
        for second in range(30):
            run_to(run, gate, second + 0.5)
            if second > 3 and bytes_in_removed_packs(run) == 0:
                break
        else:
            pytest.fail("removed packs are still open")
    run.wait()
