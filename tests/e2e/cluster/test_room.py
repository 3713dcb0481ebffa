"""Guests that are large for their hosts' memory and disks."""

import contextlib
import csv
import os
import shutil
import signal
import subprocess
import time

import pytest

from support.disk_faults import DiskFault
from support.harness import PROGRAMS, SIMCLOCK, Run, bytes_in, flags, live_glob, live_packs, wait_for
from support.open_bugs import open_bug
from support.recovering import run_to, until
from support.rig import DESKS, PORT
from support.small_programs import compile_c

# It prints so many MiB, from 6 s on.
TALKER = "sh -c 'sleep 6; for n in $(seq {}); do head -c 1M /dev/urandom; sleep 0.1; done'"


@pytest.fixture
def hoarders(simclock):
    """hoarders(6, memory=20) is a scenario of six guests on a ring of routers. Sizes are in MiB."""
    source = PROGRAMS / "hoarder.c"
    subprocess.run(["gcc", "-O2", source, "-o", simclock.folder / "hoarder"], check=True)

    def scenario(count, memory=0, files=0, later=0, **settings):
        ring = {"count": count + 1, "between": ["r{{index}}", "r{{(index + 1) % count}}"], "latency": "2ms"}
        guests = {"count": count, "at": "r{{index}}", "run": f"./hoarder {memory} {files} {later}", "cpu": "free"}
        network = {"routers": [{"r": {"count": count + 1}}], "links": [ring]}
        return {"duration": "100s", "network": network, "guests": {"g": {**guests, **settings}}}

    return scenario


def small_disks(make_rig, hosts, size):
    rig = make_rig(hosts)
    for host in rig.hosts:
        rig.resize_disk(host, size)
    return rig


@contextlib.contextmanager
def checkpointed(simclock, rig, scenario):
    """A run that has a checkpoint of its guests at their first size, and waits for the block to end."""
    with simclock.held_at(5):
        run = rig.start(scenario, checkpoint_every="300ms", host_timeout="20s")
        wait_for(lambda: run.status is not None or any(line["checkpoint_ns"] > 2e9 for line in run.progress), "it")
        assert run.status is None, run.said
        yield run


def mock_memory(rig, host):
    """Makes the host a machine of its own. Returns a function that sets how many kilobytes it has free."""
    meminfo = rig.tool.fresh_path("meminfo")
    meminfo.write_text("MemAvailable: 9000000 kB\n")
    script = f'hostname machine{host} && mount --bind {meminfo} /proc/meminfo && exec "$@"'
    rig.kill_agent(host)
    rig.start_agent(host, ["unshare", "--uts", "--mount", "sh", "-c", script, "sh"])

    def show_free(kilobytes):
        with meminfo.open("r+") as file:
            file.write(f"MemAvailable: {kilobytes:7} kB\n")

    return show_free


def states(run):
    return [host["state"] for host in run.hosts]


@pytest.mark.parametrize("flag, size, cause", [("memory", "memory", "full_memory"), ("disk", "files", "full_disks")])
def test_a_run_fails_by_its_own_limit_and_is_resumed_with_a_higher_one(simclock, hoarders, flag, size, cause):
    scenario = hoarders(2, **{size: 30})
    with simclock.held_at(5):
        run = simclock.start(scenario, **{flag: "20MB"}).wait(status=1)
    assert f"more than the run's --{flag} of 20 MB" in run.summary["reason"]
    assert run.summary["cause"] == cause
    assert simclock.start_resume(run.dir, **{flag: "2GB"}).wait().digest == simclock.run(scenario).digest


def test_a_study_gives_more_hosts_to_a_run_that_outgrows_its_own(simclock, make_rig, hoarders):
    rig = make_rig(5)
    shows = [mock_memory(rig, host) for host in rig.hosts]
    for show_free in shows:
        show_free(100_000)
    scenario = hoarders(4, memory=30)
    with simclock.held_at(5):
        study = rig.start(scenario, seeds="1..5", placement=None, cores=1, memory="80MB")
        wait_for(lambda: "short of memory, so it will go on with more" in study.said, "a run to outgrow its host")
    assert study.wait().said.count(": completed") == 5


def installed_copy(simclock):
    installed = simclock.fresh_path("bin")
    installed.mkdir()
    for name in "simclock", "simclock-worker":
        shutil.copy(SIMCLOCK.parent / name, installed)
    return installed


@open_bug("an idle agent holds its worker only by a descriptor, which does not stop writes")
def test_a_build_that_is_copied_over_an_idle_agent_leaves_it_its_own(simclock, make_rig):
    installed = installed_copy(simclock)
    rig = make_rig(1)
    rig.kill_agent(0)
    rig.start_agent(0, program=installed / "simclock")
    os.link(installed / "simclock-worker", installed / "first")
    subprocess.run(["cp", "-f", "/bin/true", installed / "simclock-worker"], check=True)
    assert not rig.workers(0)
    assert rig.start({"duration": "1s", "guests": {"a": {"run": "echo here"}}}).wait().stdout("a") == "here\n"
    rig.kill_agent(0)
    overwrite = ["cp", "/bin/true", installed / "first"]
    wait_for(lambda: subprocess.run(overwrite).returncode == 0, "the program to be let go")


def test_an_upgrade_under_running_agents_stops_no_run(simclock, make_rig, hoarders):
    installed = installed_copy(simclock)
    rig = make_rig(3)
    for host in rig.hosts:
        rig.kill_agent(host)
        rig.start_agent(host, program=installed / "simclock")
    scenario = hoarders(6)
    with checkpointed(simclock, rig, scenario) as run:
        for name in "simclock", "simclock-worker":
            os.replace(shutil.copy("/bin/true", installed / "next"), installed / name)
        rig.kill_agent(2)
    assert run.wait().digest == simclock.run(scenario).digest


def test_half_full_disks_survive_a_lost_host(simclock, make_rig, hoarders):
    scenario = hoarders(30, memory=20)
    rig = small_disks(make_rig, 6, "400m")
    with checkpointed(simclock, rig, scenario) as run:
        rig.kill_agent(2)
    assert run.wait().digest == simclock.run(scenario).digest
    assert [recovery["resumed_from_ns"] > 0 for recovery in run.summary["recoveries"]] == [True]
    assert states(run).count("member") == 5 and run.summary["copies"] == 2


def test_a_lost_hosts_copies_do_not_all_go_to_one_disk(simclock, make_rig, hoarders):
    rig = small_disks(make_rig, 6, "220m")
    with simclock.held_at(1) as gate:
        run = run_to(rig.start(hoarders(30, memory=10), checkpoint_every="300ms", host_timeout="1h"), gate, 1)
        rig.kill_agent(2)
        gate.move_to(2 * 10**9)
        until(run, lambda line: line["saved_until_ns"] == 2e9)
        assert min(shutil.disk_usage(rig.data(host)).free for host in rig.hosts) > 32 << 20
    assert len(run.wait().summary["recoveries"]) == 1 and not run.warnings


def test_guests_whose_files_outgrow_a_disk_are_spread_and_no_host_is_left_out(simclock, make_rig, hoarders):
    scenario = hoarders(8, files=40)
    scenario["network"]["links"][0]["latency"] = "5us"
    run = small_disks(make_rig, 4, "200m").start(scenario, placement="auto", checkpoint_every="1h").wait()
    assert "is filling its host's disk" in run.summary["recoveries"][0]["cause"]
    assert states(run) == ["member"] * 4
    assert run.digest == simclock.run(scenario).digest


def test_large_guests_are_parted_while_a_checkpoint_of_them_still_fits(simclock, make_rig, hoarders):
    scenario = hoarders(8, files="{{60 * ((9 - index) / 8)}}")  # Only the first two, which share a host.
    rig = small_disks(make_rig, 4, "400m")
    with simclock.held_at(1) as gate:
        run = rig.start(scenario, checkpoint_every="300ms", host_timeout="1h")
        for second in range(1, 6):
            run_to(run, gate, second)
    assert "leaves the fullest disk more room" in run.wait().said
    assert not run.summary["recoveries"] and not run.warnings
    assert run.digest == simclock.run(scenario).digest


def test_a_guest_that_outgrows_its_hosts_memory_at_once_moves_and_the_host_stays(simclock, make_rig, hoarders):
    rig = make_rig(2)
    mock_memory(rig, 0)(5000)
    scenario = hoarders(1, memory=200, host=0)
    with simclock.held_at(5):
        run = rig.start(scenario)
        wait_for(lambda: run.status is not None or any(line["epoch"] > 1 for line in run.progress), "the shortage")
    assert "do not fit in its memory" in run.wait().summary["recoveries"][0]["cause"]
    assert states(run) == ["member"] * 2 and len(run.summary["recoveries"]) == 1


def test_guests_leave_hosts_whose_memory_is_taken_in_mid_run(simclock, make_rig, hoarders):
    scenario = hoarders(3, memory=50)
    rig = make_rig(3)
    mocks = [mock_memory(rig, host) for host in rig.hosts]
    with checkpointed(simclock, rig, scenario) as run:
        for show_free in mocks[:2]:
            show_free(0)
        wait_for(lambda: run.status is not None or run.hosts[2]["guests"] == 3, "the move")
    assert run.wait().digest == simclock.run(scenario).digest
    assert states(run) == ["member"] * 3


def test_guests_that_cannot_fit_in_the_hosts_memory_are_refused(make_rig):
    rig = make_rig(1)
    mock_memory(rig, 0)(150_000)
    said = rig.start({"duration": "1s", "guests": {"g": {"count": 1000, "run": "true"}}}).wait(2).said
    assert "1000 guests need at least" in said


def test_a_checkpoint_gives_way_to_files(simclock, make_rig, hoarders):
    scenario = hoarders(1, memory=60, later=120)
    with checkpointed(simclock, small_disks(make_rig, 1, "170m"), scenario) as run:
        pass
    assert run.wait().digest == simclock.run(scenario).digest
    assert any("it was given up" in warning for warning in run.warnings)
    run.verify()


SHOWS_MORE_ROOM = """
#include <dlfcn.h>
#include <sys/statvfs.h>
static _Atomic int seems_full;
int syncfs(int folder) { return seems_full = 0; }
int statvfs(const char* path, struct statvfs* disk) {
  const int result = ((int (*)(const char*, struct statvfs*))dlsym(RTLD_NEXT, "statvfs"))(path, disk);
  disk->f_blocks += IS_LATE ? 0 : 1 << 20;
  seems_full |= IS_LATE && result == 0 && disk->f_bavail == 0;
  disk->f_bavail = seems_full ? 0 : IS_LATE ? disk->f_blocks : disk->f_bavail + (1 << 20);
  return result;
}
"""


def with_quota(rig, size, is_late=False):
    """As under a quota, host0's disk refuses more than that while it shows gigabytes of room.

    If it `is_late`, as Btrfs is, it shows as empty until it is full, and then as full until it is synced.
    """
    library = rig.tool.folder / compile_c(rig.tool, SHOWS_MORE_ROOM, "-shared", "-fPIC", f"-DIS_LATE={is_late:d}")
    rig.kill_agent(0)
    rig.resize_disk(0, size)
    rig.start_agent(0, ["env", f"LD_PRELOAD={library}"])
    return rig


def test_a_checkpoint_gives_way_to_files_under_a_quota(simclock, make_rig, hoarders):
    scenario = hoarders(1, memory=100, later=150)
    with checkpointed(simclock, with_quota(make_rig(1), "200m"), scenario) as run:
        pass
    assert run.wait().digest == simclock.run(scenario).digest
    assert any("it was given up" in warning for warning in run.warnings)


def test_files_that_exceed_a_quota_are_said_not_to_fit(make_rig, hoarders):
    run = with_quota(make_rig(1), "60m").start(hoarders(1, files=200)).wait(status=1)
    assert run.summary["cause"] == "full_disks" and "does not fit" in run.summary["reason"]


def test_guests_leave_a_host_whose_quota_is_too_small_for_them(simclock, make_rig, hoarders):
    scenario = hoarders(3, files=150)
    run = with_quota(make_rig(3), "60m").start(scenario, checkpoint_every="1h", host_timeout="20s")
    assert run.wait().digest == simclock.run(scenario).digest
    assert "no room" in run.summary["recoveries"][0]["cause"]


def test_records_that_exceed_a_quota_are_said_not_to_fit(make_rig):
    scenario = {"duration": "99s", "guests": {"g": {"run": TALKER.format(60), "cpu": "free"}}}
    run = with_quota(make_rig(1), "40m").start(scenario, host_timeout="1h").wait(status=1)
    assert run.summary["cause"] == "full_disks" and "does not fit" in run.summary["reason"]
    assert states(run) == ["member"]


def test_a_checkpoint_gives_way_to_records_under_a_quota(simclock, make_rig, hoarders):
    scenario = hoarders(1, memory=60)
    scenario["guests"]["talker"] = {"at": "r0", "run": TALKER.format(40), "cpu": "free"}
    with checkpointed(simclock, with_quota(make_rig(1), "90m"), scenario) as run:
        pass
    assert run.wait().digest == simclock.run(scenario).digest
    assert any("it was given up" in warning for warning in run.warnings) and "lost host" not in run.said


def test_a_disk_that_shows_late_that_the_run_has_filled_it_is_short_of_room(make_rig):
    scenario = {"duration": "99s", "guests": {"g": {"run": TALKER.format(60), "cpu": "free"}}}
    rig = with_quota(make_rig(1), "40m", is_late=True)
    run = rig.start(scenario, checkpoint_every="1h", host_timeout="1h").wait(status=1, timeout=100)
    assert "does not fit" in run.summary["reason"] and states(run) == ["member"]


def test_a_disk_that_still_seems_full_of_a_log_that_was_cut_back_keeps_its_host(simclock, make_rig):
    scenario = {"duration": "99s", "guests": {"g": {"run": TALKER.format(60), "cpu": "free"}}}
    rig = with_quota(make_rig(1), "40m", is_late=True)
    with simclock.held_at(7):
        run = rig.start(scenario, checkpoint_every="1h", host_timeout="1h")
        wait_for(lambda: bytes_in(run.dir.glob("guests/g/stdout")) > 5 << 20, "some of the log to be committed")
        run.process.send_signal(signal.SIGSTOP)
    wait_for(lambda: shutil.disk_usage(rig.data(0)).free == 0, "the disk to fill")
    with simclock.held_at(0):
        run.process.send_signal(signal.SIGCONT)
        wait_for(lambda: shutil.disk_usage(rig.data(0)).free > 16 << 20, "the log to be cut back")
    wait_for(lambda: run.status is not None or "lost host0" in run.said, "the end")
    assert "lost host0" not in run.said and "does not fit" in run.summary["reason"]


def test_a_checkpoint_gives_way_to_records_on_a_disk_that_frees_room_late(simclock, make_rig, hoarders):
    scenario = hoarders(1, memory=60)
    scenario["guests"]["talker"] = {"at": "r0", "run": TALKER.format(40), "cpu": "free"}
    with checkpointed(simclock, with_quota(make_rig(1), "90m", is_late=True), scenario) as run:
        pass
    assert run.wait().digest == simclock.run(scenario).digest


def test_a_lack_of_inodes_is_a_lack_of_room(make_rig, hoarders):
    run = small_disks(make_rig, 1, "2g,nr_inodes=100").start(hoarders(1, files=600), host_timeout="1h").wait(status=1)
    assert run.summary["cause"] == "full_disks" and "does not fit" in run.summary["reason"]
    assert states(run) == ["member"]


def test_a_run_whose_hosts_have_no_room_to_vote_has_that_for_its_cause(simclock, make_rig, hoarders):
    rig = make_rig(2)
    with simclock.held_at(5):
        run = until(rig.start(hoarders(2), checkpoint_every="1h"), lambda line: line["saved_until_ns"] == 5e9)
        for host in rig.hosts:
            rig.fill_disk(host)
    assert run.wait(status=1).summary["cause"] == "full_disks"


def test_files_may_have_the_room_that_a_lasting_checkpoint_has_left(simclock, make_rig, hoarders):
    # The checkpoint leaves about 105 MiB. Without one, files would have to leave 50.
    scenario = hoarders(1, memory=230, files=60, later=80, cpu="measured")
    with checkpointed(simclock, small_disks(make_rig, 1, "400m"), scenario) as run:
        pass
    assert run.wait().summary["recoveries"] == []


def test_files_that_guests_do_not_leave_make_way_for_copies_of_those_that_they_do(make_rig):
    script = "head -c 56M /dev/urandom >/tmp/waste; head -c 40M /dev/urandom >data"
    guests = {"count": 2, "run": ["sh", "-c", script], "cpu": "free", "keep": "none", "host": "{{index}}"}
    rig = small_disks(make_rig, 2, "125m")
    run = rig.start({"duration": "60s", "guests": {"g": guests}}, checkpoint_every="1h", host_timeout="1h").wait()
    assert run.summary["copies"] == 2 and run.summary["recoveries"] == []


@pytest.mark.parametrize("small", [0, 1])
@pytest.mark.parametrize("words", [TALKER.format(40), "sh -c 'head -c 40M /dev/urandom >data'"], ids=["logs", "files"])
def test_either_of_two_hosts_goes_on_if_the_other_is_too_small(simclock, make_rig, small, words):
    rig = make_rig(2)
    rig.resize_disk(small, "30m")
    scenario = {"duration": "99s", "guests": {"g": {"run": words, "cpu": "free"}}}
    run = rig.start(scenario, host_timeout="1h").wait()
    assert run.digest == simclock.run(scenario).digest and run.summary["copies"] == 1
    run.verify()


def test_a_detached_runs_coordinator_keeps_within_the_limit(simclock, make_rig):
    rig = make_rig(2)
    scenario = {"duration": "99s", "guests": {"g": {"run": TALKER.format(16)}, "idle": {"run": "sleep 50"}}}
    with simclock.held_at(30):
        started = rig.start(scenario, detach=True, disk="24MiB", host_timeout="1h").wait()
        attached = until(rig.command("attach", started.dir, started.dir), lambda line: line["saved_until_ns"] == 3e10)
        # One more MiB is held for votes.
        assert max(shutil.disk_usage(rig.data(host)).used for host in rig.hosts) < 25 << 20
    assert attached.wait().summary["recoveries"] == []


def test_sent_files_count_towards_the_limit(simclock, make_rig):
    (simclock.folder / "data").write_bytes(os.urandom(20 << 20))
    scenario = {"duration": "9s", "guests": {"g": {"run": "sleep 8", "files": ["data"]}}}
    with simclock.held_at(5):
        run = make_rig(1).start(scenario, disk="12MB", host_timeout="1h").wait(status=1, timeout=60)
    assert "more than the run's --disk of 12 MB" in run.summary["reason"]


def test_a_checkpoint_leaves_guests_their_room_even_while_it_is_written(simclock, make_rig, hoarders):
    scenario = hoarders(1, memory=150, files=250, disk={"latency": "1ns", "iops": 10**9, "bandwidth": "1000GBps"})
    rig = make_rig(1)
    writes = DiskFault(simclock).restart_agent(rig, 0).begin("write", "*/pack-*", times=0)
    rig.resize_disk(0, "400m")
    with simclock.held_at(0.1):
        run = rig.start(scenario, checkpoint_every="300ms", host_timeout="60s")
        until(run, lambda line: line["virtual_ns"] == 1e8)
        wait_for(lambda: "did not fit" in str(run.warnings), "the warning")
        # Each is of about a quarter of a MiB, and guests need an eighth of the disk to be free.
        assert 0 < len(writes.calls) / 4 < 400 - 250 - 400 / 8
    assert run.wait().summary["recoveries"] == []


def test_a_later_checkpoint_leaves_room_for_the_files_that_an_earlier_one_shares(simclock, make_rig):
    script = """if True:
        import os, time
        file = open("/tmp/hoard", "wb", buffering=0)
        file.write(os.urandom(60 << 20))
        time.sleep(2)
        held = os.urandom(148 << 20)
        time.sleep(2)
        os.remove("/tmp/hoard")"""
    scenario = {"duration": "100s", "guests": {"g": {"run": ["/usr/bin/python3", "-c", script], "cpu": "free"}}}
    with simclock.held_at(1) as gate:
        run = small_disks(make_rig, 1, "250m").start(scenario, checkpoint_every="300ms", host_timeout="1h")
        until(run, lambda line: line["checkpoint_ns"] == 1e9)
        gate.move_to(3 * 10**9)
        until(run, lambda line: line["checkpoint_ns"] == 3e9 or "did not fit" in run.said)
        # It would leave about 35 MiB, and the files alone demand 31.
        assert "did not fit" in run.said
    assert run.wait().summary["recoveries"] == []


def test_a_checkpoint_gives_way_to_records(simclock, make_rig, hoarders):
    scenario = hoarders(1, memory=60)
    script = "sleep 6; for n in $(seq 50); do head -c 1M /dev/urandom; sleep 0.1; done"
    scenario["guests"]["talker"] = {"at": "r0", "run": ["sh", "-c", script], "cpu": "free"}
    with checkpointed(simclock, small_disks(make_rig, 1, "110m"), scenario) as run:
        pass
    assert "the records would fill its disk" in run.wait().summary["recoveries"][0]["cause"]
    assert any("it was given up" in warning for warning in run.warnings)
    assert run.digest == simclock.run(scenario).digest


def test_survivors_that_cannot_hold_the_run_say_so_and_keep_it_for_resume(simclock, make_rig, hoarders):
    scenario = hoarders(3, memory=100)
    rig = make_rig(3)
    mocks = [mock_memory(rig, host) for host in rig.hosts]

    def show_free(kilobytes):
        for mock in mocks:
            mock(kilobytes)

    with checkpointed(simclock, rig, scenario) as run:
        # Enough to spare beside one guest, but not beside two.
        show_free(8000)
        rig.kill_agent(2)
        reason = run.wait(status=1).summary["reason"]
    assert "does not fit on 2 hosts" in reason and "its memory" in reason
    assert states(run).count("member") == 2
    show_free(9000000)
    resumed = rig.resume(run.dir).wait()
    assert resumed.digest == simclock.run(scenario).digest
    assert resumed.summary["recoveries"][-1]["resumed_from_ns"] > 0


def test_a_detached_run_does_not_wait_for_a_lost_host_whose_disk_is_too_small_too(simclock, make_rig, hoarders):
    rig = small_disks(make_rig, 4, "100m")
    with simclock.held_at(5):
        started = rig.start(hoarders(1, later=200), detach=True, checkpoint_every="300ms", host_timeout="20s").wait()
        attached = until(rig.command("attach", started.dir, started.dir), lambda line: line["checkpoint_ns"] > 2e9)
        rig.kill_agent(1)
    summary = attached.wait(status=1).summary
    assert summary["status"] == "failed" and not summary["detached"]
    assert "does not fit on 3 hosts" in summary["reason"] and "has lost host1" in summary["reason"]
    collected = rig.collect(simclock.fresh_path("collected"), run=summary["run"]).wait(status=None).summary
    assert summary["cause"] == collected["cause"] == "full_disks"


def test_a_detached_run_that_waits_for_room_says_so_and_takes_a_larger_host(simclock, make_rig, hoarders):
    scenario = hoarders(1, later=120)
    rig = make_rig(4)
    for host in range(3):
        rig.resize_disk(host, "100m")
    with simclock.held_at(5):
        options = {"cluster": rig.cluster_file([0, 1, 2]), "checkpoint_every": "300ms", "host_timeout": "20s"}
        started = rig.start(scenario, detach=True, **options).wait()
        attached = until(rig.command("attach", started.dir, started.dir), lambda line: line["checkpoint_ns"] > 2e9)
        rig.kill_agent(2)  # Its successors know nothing of its disk.
    until(attached, lambda line: "waiting for hosts: the run does not fit" in line["note"])
    words = ["hosts", started.dir, "add", f"{rig.address(3)}:{PORT}"]
    Run(simclock, simclock.fresh_path("change"), words, rig._inside(DESKS[1])).wait()
    assert attached.wait().digest == simclock.run(scenario).digest


@pytest.mark.parametrize("leftover", ["checkpoints/*/", "scratch/"])
def test_what_a_crash_left_on_full_disks_does_not_bar_resume(simclock, make_rig, hoarders, leftover):
    scenario = hoarders(2, memory=5)
    rig = small_disks(make_rig, 2, "100m")
    with checkpointed(simclock, rig, scenario) as run:
        for host in rig.hosts:
            rig.pause(host)
        run.process.kill()
        run.wait(status=None)
        for host in rig.hosts:
            rig.kill_agent(host)
    for host in rig.hosts:
        folder = live_glob(rig.data(host), "runs/*/" + leftover)[0]
        subprocess.run(["dd", "if=/dev/zero", f"of={folder}/pack-0.partial", "bs=1M"], capture_output=True)
        rig.start_agent(host)
    assert rig.resume(run.dir).wait().digest == simclock.run(scenario).digest


def test_no_warning_says_that_a_host_which_is_back_is_left_out(simclock, make_rig, hoarders):
    rig = make_rig(3)
    with checkpointed(simclock, rig, hoarders(3)) as run:
        run.process.kill()
        run.wait(status=None)
        rig.kill_agent(2)
        run = rig.resume(run.dir)
        wait_for(lambda: "is left out" in run.said, "the host to be missed")
        rig.start_agent(2)
        until(run, lambda line: "host2 is back" in run.said and states(run) == ["member"] * 3)
    assert "was left out" in str(run.wait().warnings) and "is left out" not in str(run.warnings)


def test_a_host_that_missed_the_end_gives_its_room_back(simclock, make_rig, hoarders):
    rig = make_rig(3)
    with checkpointed(simclock, rig, hoarders(3, memory=5, files=5)) as run:
        rig.kill_agent(2)
    digest = run.wait().digest
    assert live_glob(rig.data(2), "runs/*/scratch/*") and live_glob(rig.data(2), "runs/*/checkpoints/*/pack-*")
    rig.start_agent(2)
    assert not live_glob(rig.data(2), "runs/*/scratch/*")
    for _ in range(2):
        assert rig.collect(simclock.fresh_path("collected"), run=run.summary["run"]).wait().digest == digest
        assert not live_glob(rig.data(2), "runs/*/checkpoints/*/pack-*")


def test_a_rehearsal_that_is_called_off_keeps_nothing_that_it_fetched(simclock, make_rig, hoarders):
    # The lost guests of a run that can be replayed would be restored where their packs are.
    rig, silent = make_rig(6), (1, 2)
    for host in rig.hosts:
        mock_memory(rig, host)

    def most_copies():
        packs = [pack.name for host in rig.hosts for pack in live_glob(rig.data(host), "runs/*/checkpoints/*/pack-*")]
        return max(map(packs.count, packs))

    with checkpointed(simclock, rig, hoarders(8, memory=10, cpu="measured")) as run:
        for host in silent:
            rig.pause(host)
        wait_for(lambda: most_copies() > 2, "a rehearsal to fetch a pack")
        for host in silent:
            rig.unpause(host)
        wait_for(lambda: most_copies() == 2, "the third copies to go", patience=60)
    assert run.wait().summary["recoveries"] == []


def test_new_workers_wait_for_the_room_that_the_last_ones_files_still_take(simclock, make_rig, hoarders):
    scenario = hoarders(1, files=100)
    rig = small_disks(make_rig, 1, "170m")
    fault = DiskFault(simclock).restart_agent(rig, 0)
    with simclock.held_at(5):
        run = rig.start(scenario, checkpoint_every="1h", host_timeout="60s")
        wait_for(lambda: any(line["virtual_ns"] > 2e9 for line in run.progress), "the files")
        fault.begin("truncate", "*/scratch/000001-*")
        os.kill(rig.workers(0)[0], signal.SIGKILL)
        wait_for(lambda: fault.has_struck, "the removal")
        time.sleep(2)  # How slow the removal is. Workers that do not wait for it fill the disk meanwhile.
        fault.end()
    assert len(run.wait().summary["recoveries"]) == 1
    assert run.digest == simclock.run(scenario).digest


def test_new_workers_wait_for_the_room_of_a_file_that_has_only_lost_its_name(simclock, make_rig, hoarders):
    scenario = hoarders(1, files=100, host=0)
    rig = small_disks(make_rig, 2, "170m")
    fault = DiskFault(simclock).restart_agent(rig, 0)
    with simclock.held_at(5):
        run = rig.start(scenario, checkpoint_every="1h", host_timeout="1h")
        wait_for(lambda: any(line["saved_until_ns"] > 2e9 for line in run.progress), "the files")
        hoard = max(live_packs(rig.data(0)), key=os.path.getsize)
        fault.begin("truncate", "*/scratch/000001-*")
        rig.pause(1)  # The next epoch waits for its vote.
        os.kill(rig.workers(0)[0], signal.SIGKILL)
        wait_for(lambda: fault.has_struck, "the removal")
        with hoard.open():
            hoard.unlink()
            rig.unpause(1)
            time.sleep(2)  # How slow the removal is.
        fault.end()
    assert "is filling" not in str(run.wait().summary["recoveries"])
    assert run.hosts[0]["guests"] == 1 and run.digest == simclock.run(scenario).digest


def test_an_old_file_that_is_still_open_gives_its_room_back(simclock, make_rig, hoarders):
    scenario = hoarders(1, files=100)
    rig = small_disks(make_rig, 1, "170m")
    with contextlib.ExitStack() as dying_process:
        with simclock.held_at(5):
            run = rig.start(scenario, checkpoint_every="1h", host_timeout="1h")
            wait_for(lambda: any(line["virtual_ns"] > 2e9 for line in run.progress), "the files")
            hoard = max(live_packs(rig.data(0)), key=os.path.getsize)
            dying_process.enter_context(hoard.open())
            os.kill(rig.workers(0)[0], signal.SIGKILL)
        assert len(run.wait().summary["recoveries"]) == 1
    assert run.digest == simclock.run(scenario).digest


def test_files_that_scratch_only_links_to_are_not_emptied(simclock, make_rig, hoarders):
    rig = make_rig(1)
    kept = simclock.fresh_path("kept")
    kept.mkdir()
    (kept / "notes").write_text("mine")
    with simclock.held_at(5):
        run = rig.start(hoarders(1), host_timeout="1h")
        wait_for(lambda: any(line["virtual_ns"] > 2e9 for line in run.progress), "the workers")
        (epoch,) = live_glob(rig.data(0), "runs/*/scratch/*")
        (epoch / "folder").symlink_to(kept)
        (epoch / "file").symlink_to(kept / "notes")
        link = epoch.with_name("link")
        link.symlink_to(kept)
        (epoch / "shared").write_text("ours")
        (rig.data(0).parent / "shared").hardlink_to(epoch / "shared")
        os.kill(rig.workers(0)[0], signal.SIGKILL)
        wait_for(lambda: not epoch.exists() and not link.is_symlink(), "the removal")
    run.wait()
    assert (kept / "notes").read_text() == "mine" and (rig.data(0).parent / "shared").read_text() == "ours"


def test_a_warm_up_gives_way_to_files(simclock, make_rig, hoarders):
    scenario = hoarders(1, memory=60, later=130)
    scenario["guests"]["idle"] = {"at": "r0", "run": "sleep 9"}
    scenario["events"] = [{"at": "7s..8s", "for": "100ms", "pause": "idle"}]
    rig = small_disks(make_rig, 1, "170m")
    options = flags({"out": "/run/disk0/study", "vary": "fault_seed=1..2", "cores": 4096})
    words = ["run", simclock.scenario_file(scenario), *options]
    study = Run(simclock, rig.data(0).parent / "study", words, rig._inside(0)).wait()
    assert "it will go on without the shared warm-ups" in study.said
    alone = simclock.run(scenario, vary="fault_seed=1..2")
    digests = [[row["digest"] for row in csv.DictReader((each.dir / "runs.csv").open())] for each in (study, alone)]
    assert digests[0] == digests[1] and len(digests[0]) == 2


@pytest.mark.parametrize("settings", [{}, {"host": "{{index}}"}])
def test_one_small_disk_among_large_ones_does_not_cost_every_checkpoint(simclock, make_rig, hoarders, settings):
    rig = make_rig(3)
    rig.resize_disk(2, "64m")
    scenario = hoarders(3, memory=60, **settings)
    with simclock.held_at(5):
        run = rig.start(scenario, checkpoint_every="300ms")
        wait_for(lambda: run.status is not None or any(line["checkpoint_ns"] == 5e9 for line in run.progress), "it")
    assert run.wait().digest == simclock.run(scenario, hosts=3).digest
    assert run.summary["recoveries"][0]["cause"] == "host2: its disk has no room for a checkpoint"
    assert states(run) == ["member"] * 3 and run.hosts[2]["guests"] == 0


def test_close_guests_that_fit_on_one_disk_stay_together_after_a_shortage(make_rig, hoarders):
    scenario = hoarders(8, files=25, at="r{{index / 4}}", access={"latency": "1us"})
    run = small_disks(make_rig, 4, "170m").start(scenario, placement="auto", checkpoint_every="1h").wait()
    assert sorted(host["guests"] for host in run.hosts) == [0, 0, 4, 4]


def test_pages_that_workers_share_for_a_checkpoint_leave_guests_their_room(simclock, make_rig, hoarders):
    text = (PROGRAMS / "hoarder.c").read_text()
    alike = text.replace("fill(held, words);", "{ uint64_t own = state; state = 1; fill(held, words); state = own; }")
    assert alike != text
    subprocess.run(["gcc", "-O2", "-xc", "-", "-o", simclock.folder / "hoarder"], input=alike.encode(), check=True)
    rig = small_disks(make_rig, 1, "170m")
    with simclock.held_at(5):
        run = rig.start(hoarders(2, memory=200, later=50), checkpoint_every="300ms", host_timeout="60s", cores=2)
        wait_for(lambda: "did not fit" in run.said, "a checkpoint to fail")
    assert run.wait().summary["recoveries"] == []
