"""What a run recorded but never saved binds nobody: once the cause of a failure is mended, `resume` gives the result of
an undisturbed run."""

import shutil

import pytest

import test_host_files
from checker.tapes import NEVER, Library
from disk_faults import DiskFault
from harness import wait_for


shared = test_host_files.shared
COUNTER = "n=0; while sleep 0.5; do n=$((n+1)); echo $n >count; done"


def scenario(folder, tells):
    """The file says how long the run lasts. `timer` may also tell `counter`, which records the packet."""
    tell = f"cat {folder}/data >/dev/udp/counter/7;" if tells else ""
    return {
        "duration": "100s",
        "guests": {
            "first": {"host": 0, "run": f"cat {folder}/data"},
            "counter": {"host": 1, "expect": "running", "run": ["sh", "-c", COUNTER]},
            "timer": {"host": 2, "start": "50ms", "run": ["bash", "-c", f"{tell} sleep $(cat {folder}/data)"]},
        },
    }


def finished_guests(run):
    library = Library()
    held = set().union(*(library.add(tape.read_bytes()) for tape in run.dir.glob("records/*.tape")))
    return sum(until >= NEVER for until in library.reach(held).values())


@pytest.mark.parametrize("slow_host, tells", [(2, False), (2, True), (0, False)])
def test_resume_leaves_no_trace_of_a_file_that_differed(make_rig, shared, slow_host, tells):
    rig = make_rig(3)
    (shared / "data").write_text("02\n")
    other = shutil.copytree(shared, rig.tool.fresh_path("other"))
    fault = DiskFault(rig.tool)
    mount = ["unshare", "--mount", "sh", "-c", f'mount --bind {other} {shared} && exec "$@"', "sh"]
    for host in {2, slow_host}:
        rig.kill_agent(host)
        rig.start_agent(host, [*(mount if host == 2 else []), *(fault.wrapper if host == slow_host else [])])
    plain = rig.start(scenario(shared, tells)).wait()

    (other / "data").write_text("30\n")
    fault.begin("sync", f"*-host{slow_host}.log")
    run = rig.start(scenario(shared, tells), host_timeout="1h")
    wait_for(lambda: run.status is not None or finished_guests(run) == 2, "the false ending to be gathered")
    fault.end()
    assert f"{shared}/data differs between" in run.wait(status=1).summary["reason"]

    (other / "data").write_text("02\n")
    resumed = rig.resume(run.dir).wait()
    collected = rig.collect(rig.tool.fresh_path("collected"), run=run.summary["run"]).wait()
    for each in (resumed, collected):
        assert (each.digest, each.summary["virtual_seconds"]) == (plain.digest, plain.summary["virtual_seconds"])
        assert each.everything_guests_left() == plain.everything_guests_left()
        each.verify()
