"""A VM boots, and hands back its files, whatever has befallen it or its disk."""

import os
import subprocess

import pytest

from support.vm_harness import one_vm

pytestmark = pytest.mark.usefixtures("vm_kernel")

SAVE = "mkdir folder; echo 42 >folder/result; ln -s folder/result link; sync; "
WRITE_ON = "for n in $(seq 80); do echo x >log$n; sync log$n; sleep 0.1; done 2>/dev/null"


def with_bystander(scenario):
    scenario["guests"]["bystander"] = {"run": ["sh", "-c", "echo 7 >result"]}
    return scenario


def check_files_are_back(run):
    assert (run.files("box") / "link").read_text() == "42\n"
    assert (run.files("bystander") / "result").read_text() == "7\n"
    assert run.summary["recoveries"] == [] and run.warnings == []


def test_files_come_back_after_disk_errors_have_shut_the_file_system_down(simclock):
    errors = [{"at": "1s", "guest": "box", "set": {"disk": {"errors": "100%"}}, "for": "6s"}]
    script = SAVE + WRITE_ON + "; touch late 2>/dev/null || echo shut"
    run = simclock.run(with_bystander(one_vm(script, errors)), cores=1)
    assert run.stdout("box") == "shut\n"
    check_files_are_back(run)


ENDINGS = {
    "Kernel panic": "echo 1 >/proc/sys/vm/panic_on_oom; perl -e 'push @kept, q(x) x 100000 while 1'",
    "told it to halt": "perl -e 'syscall 169, 0xfee1dead, 0x28121969, 0x4321fedc'",
    "told it to reboot": "perl -e 'syscall 169, 0xfee1dead, 0x28121969, 0x01234567'",
}


@pytest.mark.parametrize("reason", ENDINGS)
def test_a_vm_that_stops_its_own_kernel_ends_the_run_and_leaves_its_files(simclock, reason):
    scenario = one_vm(SAVE + "sleep 1; " + ENDINGS[reason], user="root", memory="64MiB")
    run = simclock.run(with_bystander(scenario), cores=1, status=1)
    assert reason in run.summary["reason"] and run.summary["ended"]
    check_files_are_back(run)


def test_a_vm_whose_program_cannot_start_leaves_even_unsynced_files(simclock, tmp_path):
    (tmp_path / "second").write_text("#!/bin/sh\n")
    (tmp_path / "second").chmod(0o755)
    programs = [{"command": ["sh", "-c", "echo 42 >result; chmod 0 second"]}, {"command": "./second", "start": "1s"}]
    box = {"kind": "vm", "files": ["second"], "run": programs}
    run = simclock.run({"duration": "5s", "guests": {"box": box}}, status=1)
    assert "cannot run /home/guest/second" in run.summary["reason"]
    assert (run.files("box") / "result").read_text() == "42\n"


def test_files_that_cannot_be_read_back_fail_the_run_and_cost_no_other_guest_its_own(simclock):
    script = SAVE + "mount /dev/sda /mnt; mv /mnt/own /mnt/elsewhere; sync; sleep 99"
    run = simclock.run(with_bystander(one_vm(script, [{"at": "1s", "kill": "box"}], user="root")), cores=1, status=1)
    assert "box: not all of its files could be read back" in run.summary["reason"]
    assert (run.files("bystander") / "result").read_text() == "7\n"


@pytest.mark.parametrize("levels, place", [(30, "."), (300, "simclock-deep.1")])
def test_folders_of_any_depth_come_back(simclock, levels, place):
    script = f"perl -e '$n = q(d) x 250; mkdir $n and chdir $n for 1..{levels}; open F, q(>), q(deepest)'; " + SAVE
    run = simclock.run(with_bystander(one_vm(script)), cores=1)
    search = ["find", place, "-name", "deepest", "-printf", "%f\n"]
    assert subprocess.run(search, cwd=run.files("box"), capture_output=True, text=True).stdout == "deepest\n"
    assert (run.files("box") / "link").read_text() == "42\n"
    assert (run.files("bystander") / "result").read_text() == "7\n"


FILLERS = {
    "blocks": "cat /dev/zero >log; for n in $(seq 300); do echo x >$n; done",
    "inodes": "echo >log; perl -e 'open F, q(>), ++$n or exit while 1'",
}


@pytest.mark.parametrize("lack", FILLERS)
def test_a_full_disk_can_be_emptied_after_each_restart(simclock, lack):
    script = f"""
        mkdir -p /var/lib/store && cd /var/lib/store
        [ -e log ] && rm log && sync && echo ok >log && echo emptied
        ({FILLERS[lack]}) 2>/dev/null; sync; sleep 99
    """
    restarts = [{"at": "3s", "every": "3s", "count": 2, "kill": "box", "for": "1s"}]
    scenario = one_vm(script, restarts, user="root", disk={"size": "128MiB"}, expect="running")
    assert simclock.run({**scenario, "duration": "9s", "end_early": False}).stdout("box") == "emptied\n" * 2


def test_a_slow_disk_does_not_delay_the_boot(simclock, tmp_path):
    (tmp_path / "table").write_bytes(os.urandom(4 << 20))
    script = "cut -d. -f1 /proc/uptime; stat -c %s table; sleep 2"
    keys = {"files": ["table"], "disk": {"bandwidth": "20KBps"}}
    run = simclock.run(one_vm(script, [{"at": "50s", "kill": "box", "for": "1s"}], **keys) | {"duration": "99s"})
    assert run.stdout("box").split() == ["100", str(4 << 20), "151", str(4 << 20)]


def test_files_that_do_not_fit_the_disk_are_named_as_the_cause(simclock, tmp_path):
    (tmp_path / "table").write_bytes(b"x" * (100 << 20))
    run = simclock.run(one_vm("true", files=["table"], disk={"size": "128MiB"}), status=1)
    assert run.summary["reason"] == "box: its `files` do not fit in its `disk.size`"


@pytest.mark.parametrize("disk, gibibytes", [({}, 16), ({"size": "100GiB"}, 100), ({"size": "1TiB"}, 1024)])
def test_the_disk_has_the_size_that_was_asked_for(simclock, disk, gibibytes):
    run = simclock.run(one_vm("df --output=size -B 1G . | tail -n 1", disk=disk, memory="64MiB"))
    assert int(run.stdout("box")) == pytest.approx(gibibytes, rel=0.02)


@pytest.mark.parametrize(
    "work",
    ["if=/dev/zero of=/tmp/new count=1 conv=fsync", "if=/tmp/old of=/dev/null iflag=direct"],
    ids=["sync", "read"],
)
def test_a_large_transfer_is_slow_only_while_the_disk_is(simclock, work):
    fill = "dd if=/dev/zero of=/tmp/old bs=32M count=1 conv=fsync status=none"
    script = f"{fill}; sleep 1; dd {work} bs=32M status=none; cat /proc/uptime"
    slow = [{"at": "1s", "guest": "box", "set": {"disk": {"bandwidth": "1MBps"}}, "for": "1s"}]
    plain, slowed = (simclock.start(one_vm(script, events, cpu="free"), cores=1) for events in ([], slow))
    delay = float(slowed.wait().stdout("box").split()[0]) - float(plain.wait().stdout("box").split()[0])
    assert 0.5 < delay < 1.5
