"""A disk that fills while the other hosts have room."""

import subprocess

from support.harness import PROGRAMS, wait_for


def test_guests_are_parted_before_they_fill_a_disk_though_no_checkpoint_is_due(simclock, make_rig):
    subprocess.run(["gcc", "-O2", PROGRAMS / "hoarder.c", "-o", simclock.folder / "hoarder"], check=True)
    # Only the first two have files, and they share a host.
    guests = {
        "count": 8,
        "run": "./hoarder 0 {{30 * ((9 - index) / 8)}} 0",
        "cpu": "free",
        "access": {"latency": "5ms"},
    }
    rig = make_rig(4)
    for host in rig.hosts:
        rig.resize_disk(host, "200m")
    with simclock.held_at(1):
        run = rig.start({"duration": "20s", "guests": {"g": guests}}, checkpoint_every="1h", host_timeout="1h")
        wait_for(lambda: "leaves the fullest disk more room" in run.said, "a move")
    assert not run.wait().summary["recoveries"]
