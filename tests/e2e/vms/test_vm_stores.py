"""A VM mounts the store that it tests, and lays out its own disks."""

import json

import pytest

from support.harness import ROOT
from support.vm_harness import one_vm

pytestmark = pytest.mark.usefixtures("vm_kernel")

RAW = {"a": {"device": "/dev/sdb", "size": "200MiB"}, "b": {"device": "/dev/sdc", "size": "200MiB", "crash": "torn"}}


def test_fio_on_moosefs_loses_nothing_when_a_server_does_and_then_a_host(simclock):
    # With the default model, most of the time would go to fio's timing of the clock.
    example, options = ROOT / "examples/moosefs/fio.yaml", {"set": "guests.client.cpu=free"}
    plain = simclock.start(example, **options)
    crashed = simclock.check_crash_changes_nothing(example, plain, **options)
    [job] = json.loads((crashed.files("client") / "fio.json").read_text())["jobs"]
    assert job["error"] == 0 and job["read"]["io_kbytes"] == job["write"]["io_kbytes"] == 16 << 10
    assert job["write"]["runtime"] > 6000  # It would take 4 s, but had to wait for the dead server.


def test_the_kernel_has_its_clients(simclock):
    listed = simclock.run(one_vm("cat /proc/filesystems; ls /sys/bus; stat -c %a /dev/fuse")).stdout("box").split()
    assert {"fuse", "nfs", "nfs4", "ceph", "xfs", "rbd", "666"} <= set(listed)


def test_xfs_on_a_mapped_device_keeps_what_was_synced(simclock):
    script = """set -e
        printf '0 409600 linear /dev/sdb 0\\n409600 409600 linear /dev/sdc 0\\n' | dmsetup create --noudevsync both
        test -e made || { mkfs.xfs -q /dev/dm-0; mkdir made; sync; }
        mount /dev/dm-0 made
        if test -e made/synced; then cat made/*; exit; fi
        echo kept >made/synced; sync made/synced; echo lost >made/unsynced; sleep 9
    """
    scenario = one_vm(script, [{"at": "3s", "kill": "box", "for": "1s"}], user="root", disks=RAW)
    assert simclock.run(scenario).stdout("box") == "kept\n"


def test_ext4_on_a_loop_device_is_none_of_the_guests_disks(simclock):
    script = """set -e
        test -e /tmp/image || { truncate -s 16M /tmp/image; mkfs.ext4 -q /tmp/image; mkdir /tmp/inner; sync; }
        mount -o loop /tmp/image /tmp/inner; cd /tmp/inner
        if test -e synced; then cat synced; exit; fi
        seq 9999 >gone; sync; rm gone; echo kept >synced; sync; seq 9999 >unsynced; sleep 9
    """
    events = [{"at": "2s", "corrupt": "box", "files": "/tmp/inner/synced"}, {"at": "3s", "kill": "box", "for": "1s"}]
    run = simclock.run(one_vm(script, events, user="root", disk={"crash": "torn"}))
    assert run.stdout("box") == "kept\n"
    assert any("corrupt" in warning for warning in run.warnings)
