"""Saves a release's sample for test_released_results.py. It is not a test, so pytest runs it only by name.

Make the sample's folder, copy the scenarios of the last sample into it, and run this with that release's build:

    SIMCLOCK_BUILD=FOLDER SAMPLE=$PWD/tests/samples/NAME /usr/bin/python3 -m pytest tests/e2e/results/save_sample.py
"""

import os
import shutil
import signal
from pathlib import Path

import pytest

from support.harness import Run
from support.recovering import OFTEN, until
from support.rig import DESKS, PORT

SAMPLE = Path(os.environ["SAMPLE"])
HELD_AT = 0.4


def scenario(name="scenario"):
    """A copy in the test's folder, since the results name their scenario's path."""
    return Path(shutil.copy(SAMPLE / f"{name}.yaml", ".")).absolute()


def without_images(folder, names):
    """Only the build that wrote a checkpoint can read its guests, and they are large."""
    return [name for name in names if Path(folder).parent.name == "checkpoints" and name != "manifest"]


def keep(folder, name, *left_out):
    def ignore(parent, names):
        return [*left_out] if Path(parent) == folder else without_images(parent, names)

    shutil.copytree(folder, SAMPLE / name, ignore=ignore)


def export(simclock, run, words, name):
    (SAMPLE / "expected").mkdir(exist_ok=True)
    with (SAMPLE / "expected" / name).open("wb") as out:
        assert simclock.spawn([*words.split(), run.dir], stdout=out).wait() == 0


def saved_at_the_gate(run):
    return until(run, lambda line: line["checkpoint_ns"] == line["saved_until_ns"] == HELD_AT * 1e9)


def test_full(simclock):
    run = simclock.run(scenario(), hosts=3, cores=1, placement="spread", set="trace=full")
    keep(run.dir, "full", "agents")
    export(simclock, run, "logs", "logs.txt")
    for format in "csv", "pcap", "grants", "links":
        export(simclock, run, f"trace --format {format}", f"trace.{format}")


def test_recovered(simclock):
    with simclock.held_at(HELD_AT):
        run = saved_at_the_gate(simclock.start(scenario(), hosts=3, cores=1, placement="spread", **OFTEN))
        os.kill(run.hosts[1]["pid"], signal.SIGKILL)
    keep(run.wait().dir, "recovered", "agents")
    export(simclock, run, "trace --format pcap", "headers.pcap")


@pytest.mark.parametrize("name", ["ended", "interrupted"])
def test_uncollected(simclock, name):
    with simclock.held_at(HELD_AT):
        run = saved_at_the_gate(simclock.start(scenario(), hosts=3, cores=1, placement="spread", **OFTEN))
        if name == "interrupted":
            run.process.send_signal(signal.SIGINT)
            run.wait(None)
    keep(run.wait(None).dir, f"uncollected/{name}", "records", "guests", "progress.jsonl", "usage.json")


def test_stopped(simclock, make_rig):
    rig = make_rig(4)
    with simclock.held_at(HELD_AT):
        cluster = rig.cluster_file([0, 1, 2], racks="abb")
        folder = rig.start(scenario(), cluster=cluster, detach=True, **OFTEN).wait().dir
        attached = saved_at_the_gate(rig.command("attach", folder, folder, cluster=None))
        for words in f"add {rig.address(3)}:{PORT} --rack c", "drain host1":
            Run(simclock, folder, ["hosts", folder, *words.split()], rig._inside(DESKS[0])).wait()
        rig.command("stop", folder, folder, cluster=None).wait()
        attached.wait(None)
    name = attached.summary["run"]
    for host in rig.hosts:
        keep(rig.data(host) / "runs" / name, f"stopped/host{host}/{name}")
    for file in "summary.json", "hosts.json":
        shutil.copy(folder / file, SAMPLE / "stopped")


def test_judged(simclock):
    keep(simclock.run(scenario("judged"), cores=1).dir, "passed")
    keep(simclock.run(scenario("judged"), cores=1, set="vars.lost=3", status=1).dir, "failed")
    keep(simclock.run(scenario("silent"), cores=1, status=None).dir, "silent")
    keep(simclock.run(scenario("judged"), cores=1, vary=["vars.lost=3,0", "seed=1..2"], status=1).dir, "study")


def test_left(simclock):
    keep(simclock.run(scenario(), hosts=2, cores=1, set="guests.client.keep=none").dir, "left")
