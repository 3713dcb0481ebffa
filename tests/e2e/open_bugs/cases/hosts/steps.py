"""Small steps that several cases share. Not a case itself."""

import subprocess
import time

from rig import SIMCLOCK, Command, last_line, need, read_json


def ticker(seconds=1000000, **more):
    """One guest, which prints its clock and keeps a file."""
    script = "echo secret >kept; while :; do date +%s.%N; sleep 0.01; done"
    return {"duration": f"{seconds}s", "guests": {"clock": {"expect": "running", "run": ["sh", "-c", script], **more}}}


def listed(cluster, folder="out"):
    return read_json(cluster.dir / folder / "hosts.json", [])


def states(cluster, folder="out"):
    return [host["state"] for host in listed(cluster, folder)]


def saves_more(cluster, folder="out"):
    reached = last_line(cluster.dir / folder)["virtual_ns"]
    need(40, lambda: cluster.summary(folder).get("saved_until_ns", 0) > reached, "more to be saved")


def settle(cluster, members, folder="out"):
    """Waits until these are the members, and the run has since saved more."""
    need(
        60,
        lambda: {n for n, state in enumerate(states(cluster, folder)) if state == "member"} == set(members),
        f"the members to be {members}",
    )
    time.sleep(0.5)
    saves_more(cluster, folder)


def bytes_in(folder, pattern="*"):
    return sum(path.stat().st_size for path in folder.rglob(pattern) if path.is_file())


def on_machine(cluster, name, *words):
    """Gives a command under another host name."""
    command = Command.__new__(Command)
    command.words = [str(each) for each in words]
    command.log = open(cluster.dir / f"said-{name}-{time.monotonic_ns()}", "w")
    command.process = subprocess.Popen(
        ["unshare", "--uts", "sh", "-c", f'hostname {name} && exec "$@"', "sh", SIMCLOCK, *command.words],
        stdin=subprocess.DEVNULL,
        stdout=command.log,
        stderr=command.log,
        cwd=cluster.dir,
    )
    command.log.close()
    cluster.started.append(command.process)
    return command
