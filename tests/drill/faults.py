"""What can happen to one host."""

import shutil
import signal
import subprocess
import time
from contextlib import ExitStack
from random import Random

from drill.machines import DISK_SIZE, ROOT, Machine, cut, cut_power, shell, wait_for

# None of these loses what was synced.
FAULTS = "kill power power pause isolate deafen cut_pair worker full_disk hung_syncs failed_syncs dead_disk".split()
LOSSY_FAULTS = ["wipe", "roll_back"]


def inflict(fault: str, host: Machine, others: list[Machine], dice: Random) -> ExitStack:
    """Closing the result mends it."""
    mending = ExitStack()
    mending.callback(host.boot)
    if fault == "kill":
        host.kill()
    elif fault == "power":
        mending.callback(cut(others, [host]))
        cut_power(host)
    elif fault == "pause":
        host.send(signal.SIGSTOP)
        mending.callback(host.send, signal.SIGCONT)
    elif fault in ("isolate", "deafen"):
        mending.callback(cut(others, [host]))
        mending.callback(cut([host], others if fault == "isolate" else []))
    elif fault == "cut_pair":
        mending.callback(cut([dice.choice(others)], [host]))
    elif fault == "worker":
        host.send(signal.SIGKILL, "simclock-worker")
    elif fault == "full_disk":
        _fill_disk(host, mending)
    elif fault in ("hung_syncs", "failed_syncs", "dead_disk"):
        switch = host.syncs_hang if fault == "hung_syncs" else host.syncs_fail
        switch.touch()
        mending.callback(switch.unlink)
        if fault == "dead_disk":
            host.fail_disk()
            mending.callback(host.restart_disk)
    elif fault == "wipe":
        host.wipe()
    else:
        assert fault == "roll_back", fault
        _roll_back(host, dice.uniform(0.5, 2))
    return mending


def _fill_disk(host: Machine, mending: ExitStack) -> None:
    def resize(size: object) -> bool:
        # Unless we are root, the old options name a user who means nothing in this namespace.
        command = ["mount", "--options-mode", "ignore", "-o", f"remount,size={size}", str(host.disk)]
        return subprocess.run(command, capture_output=True).returncode == 0

    if host.image:
        subprocess.run(["fallocate", "-l", DISK_SIZE, host.disk / "filler"], capture_output=True)
        mending.callback((host.disk / "filler").unlink)
    else:
        wait_for(lambda: resize(max(shutil.disk_usage(host.disk).used, 4096)))
        mending.callback(resize, DISK_SIZE)


def _roll_back(host: Machine, seconds: float) -> None:
    snapshot = ROOT / f"snapshot{host.number}"
    host.send(signal.SIGSTOP)
    subprocess.run(["cp", "-a", host.data, snapshot], capture_output=True)
    host.send(signal.SIGCONT)
    time.sleep(seconds)
    host.wipe()
    shell(f"cp -aT {snapshot} {host.data}; rm -r {snapshot}; sync -f {host.disk}")
