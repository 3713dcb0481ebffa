"""Pages that are written to after a fork take memory twice. A VM's Linux is the referee."""

import pytest

from support.python_guests import BOTH_KINDS, python

SCRIPT = """
MIB = 1 << 20
def change(mebibytes, start=0):
    for at in range(start, start + mebibytes):
        data[at * MIB : (at + 1) * MIB] = b"y" * MIB
def snapshot(work=lambda: None):
    if os.fork() == 0:
        work(), time.sleep(3), os._exit(0)
    children.append(None)
if os.fork():
    print("survived" if os.wait()[1] == 0 else "killed", flush=True), os._exit(0)
children, data = [], mmap.mmap(-1, {size} * MIB, mmap.MAP_PRIVATE)
change({size})
{steps}
time.sleep(1)
os._exit(any(os.wait()[1] for _ in children))
"""
STORIES = {
    "the parent changes all": (160, "snapshot(), change(160)", "killed"),
    "the child changes all": (160, "snapshot(lambda: change(160))", "killed"),
    "the parent changes a part": (160, "snapshot(), change(30)", "survived"),
    "the child has gone": (160, "snapshot(), children.pop(), os.wait(), change(160)", "survived"),
    "a call changes all": (160, "snapshot(), open('/dev/zero', 'rb', 0).readinto(data)", "killed"),
    "it moves first": (160, "snapshot(), data.resize(900 * MIB), change(160)", "killed"),
    "both change the same pages": (90, "snapshot(lambda: change(90)), change(90)", "survived"),
    "three generations": (70, "for _ in range(3): snapshot(), change(70)", "killed"),
    "many children only read": (160, "for _ in range(5): snapshot(lambda: data.find(b'z'))", "survived"),
}


def guest_for(story, **keys):
    size, steps, _ = STORIES[story]
    return {"run": python(SCRIPT.format(size=size, steps=steps)), "memory": "256MiB", "cpu": "free", **keys}


@BOTH_KINDS
@pytest.mark.parametrize("story", STORIES)
def test_a_snapshot_runs_out_of_memory_when_it_does_on_linux(simclock, vm_kernel, kind, story):
    run = simclock.run({"duration": "30s", "guests": {"a": guest_for(story, kind=kind)}})
    assert run.stdout("a").strip() == STORIES[story][2]


@pytest.mark.parametrize("cpu", ["modelled", "measured"])
def test_every_model_of_the_cpu_counts_the_copies(simclock, cpu):
    run = simclock.run({"duration": "30s", "guests": {"a": guest_for("the parent changes all", cpu=cpu)}})
    assert run.stdout("a") == "killed\n"


@pytest.mark.parametrize("cpu", ["free", "modelled"])
def test_the_count_of_copies_goes_through_a_hosts_crash_and_a_saved_state(simclock, cpu):
    steps = """
snapshot()
for at in range(0, 160, 8):
    change(8, at), time.sleep(0.1), print(open("/proc/meminfo").readlines()[1], end="", flush=True)
"""
    guest = {"run": python(SCRIPT.format(size=160, steps=steps)), "memory": "256MiB", "cpu": cpu}
    scenario = {"duration": "30s", "guests": {"a": guest}}
    plain = simclock.run(scenario)
    assert 8 <= plain.stdout("a").count("MemFree") <= 12 and plain.stdout("a").endswith("killed\n")
    simclock.check_crash_changes_nothing(scenario, plain, after=0.6)
    simclock.run(scenario, until="700ms", save="state")
    assert plain.stdout("a").endswith(simclock.run(scenario, **{"from": "state"}).stdout("a"))
