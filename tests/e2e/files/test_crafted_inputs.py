"""A large file or an image is never taken for a twin that was crafted to have its XXH3 sums."""

import hashlib
import os
import shutil

import pytest

from support.images import BUSYBOX, MADE_AT
from support.twins import twins

TWINS = twins(1 << 20)
SUMS = [hashlib.md5(twin).hexdigest() for twin in TWINS]


@pytest.fixture(autouse=True)
def own_cache(simclock, monkeypatch):
    monkeypatch.setenv("XDG_CACHE_HOME", str(simclock.folder / "cache"))


def with_file(simclock, twin):
    (simclock.folder / "data").write_bytes(twin)
    return {"files": ["data"], "run": "md5sum data"}


def with_image(simclock, twin, name="root"):
    root = simclock.folder / name
    root.mkdir(exist_ok=True)
    shutil.copy(BUSYBOX, root)
    (root / "data").write_bytes(twin)
    for path in [*root.iterdir(), root]:
        os.utime(path, (MADE_AT, MADE_AT))
    return {"image": name, "run": "/busybox md5sum /data"}


def scenario_of(**guests):
    return {"duration": "1s", "guests": guests}


def names_of_copies(data_folder):
    return {copy.name for copy in data_folder.glob("runs/*/sent/*")}


@pytest.mark.parametrize("holder", [with_file, with_image])
@pytest.mark.parametrize("lender", ["has its setup", "has lost its setup"])
def test_a_host_lends_no_twin_from_an_earlier_run(simclock, make_rig, holder, lender):
    rig = make_rig(1)
    for number in (0, 1, 0):
        run = rig.start(scenario_of(a=holder(simclock, TWINS[number]))).wait()
        assert run.stdout("a").split()[0] == SUMS[number]
        if lender == "has lost its setup":
            for setup in rig.data(0).glob("runs/*/setup"):
                setup.unlink()
    assert len(names_of_copies(rig.data(0))) == 1
    assert len({copy.stat().st_ino for copy in rig.data(0).glob("runs/*/sent/*")}) == 2


def test_the_cache_gives_local_hosts_no_twin_of_an_image(simclock):
    runs = [simclock.run(scenario_of(a=with_image(simclock, twin)), hosts=2, cores=1) for twin in TWINS]
    assert [run.stdout("a").split()[0] for run in runs] == SUMS
    assert names_of_copies(runs[0].dir / "agents/host0") == names_of_copies(runs[1].dir / "agents/host0") != set()


def test_twin_images_in_one_scenario_are_refused(simclock):
    guests = {name: with_image(simclock, twin, name) for name, twin in zip("ab", TWINS)}
    refusal = simclock("check", simclock.scenario_file(scenario_of(**guests)), status=2)
    assert "differs from another of the scenario, but has the same XXH3 sums" in refusal.stderr


def test_a_twin_in_the_originals_place_does_not_reach_the_results(simclock):
    run = simclock.run(scenario_of(a=with_file(simclock, TWINS[0])), hosts=2, cores=1)
    with_file(simclock, TWINS[1])
    (run.files("a") / "data").unlink()
    simclock("collect", run.dir)
    assert (run.files("a") / "data").read_bytes() == TWINS[0]


@pytest.mark.parametrize("holder", [with_file, with_image])
def test_a_study_takes_no_twin_for_its_input(simclock, holder):
    file = simclock.scenario_file(scenario_of(a=holder(simclock, TWINS[0])))
    study = simclock.run(file, seeds="1")
    holder(simclock, TWINS[1])
    assert "has changed" in simclock("resume", study.dir, status=2).stderr
    assert "differs" in simclock.run(file, seeds="2", out=study.dir, status=2).said
