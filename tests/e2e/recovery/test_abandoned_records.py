"""What a run recorded but never saved binds nobody: once the cause of a failure is mended, `resume` gives the result of
an undisturbed run."""

import shutil

import pytest

from checker.tapes import NEVER, Library
from support.disk_faults import DiskFault
from support.harness import wait_for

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


LEAVER = "sleep 1; cp /bin/ls copy; truncate -s 9M sparse; echo x >>sparse; ln -s copy link; mkdir d; date >d/when"


@pytest.mark.parametrize("changes", [False, True])
def test_an_ending_that_was_never_committed_is_compared_with_its_repeat(make_rig, shared, vm_kernel, changes):
    rig = make_rig(3)
    # A host reads its copies of others' logs only when they are whole, just before the end is committed.
    faults = [DiskFault(rig.tool).restart_agent(rig, host) for host in rig.hosts]
    for host, fault in enumerate(faults):
        fault.begin("read", f"*-host[!{host}].log")
    (rig.tool.folder / "large").write_bytes(bytes(range(256)) * 2000)
    leaver = {"files": ["large"], "run": ["sh", "-c", LEAVER]}
    guests = {
        "a": {**leaver, "count": 3},
        "vm": {**leaver, "kind": "vm"},
        "crasher": {"expect": "any", "run": ["sh", "-c", "sleep 1; kill -SEGV $$"]},
        "last": {"run": ["sh", "-c", f"sleep 3.01; cat {shared}/data >left"]},
    }
    run = rig.start({"duration": "9s", "guests": guests}, host_timeout="1h", checkpoint_every="1h")
    wait_for(lambda: run.status is not None or finished_guests(run) == 6, "the ending to be gathered", patience=120)
    wait_for(lambda: run.status is not None or any(fault.has_struck for fault in faults), "the last reading")
    assert run.status is None, run.said
    run.process.kill()
    run.wait(status=None)
    for host in rig.hosts:
        rig.kill_agent(host)
    rig.mend()
    if changes:
        (shared / "data").write_text("wrong\n")
        reason = rig.resume(run.dir).wait(status=1).summary["reason"]
        assert "its files" in reason or f"{shared}/data" in reason
        (shared / "data").write_text("sound\n")
    rig.kill_agent(2)
    assert (rig.resume(run.dir).wait().files("last") / "left").read_text() == "sound\n"
    assert len({tape.name.split("-")[0] for tape in run.dir.glob("records/*.tape")}) > 1
    run.verify()
