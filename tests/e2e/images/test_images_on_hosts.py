"""An image reaches each host once, and gives one result wherever its guests run."""

import os
import shutil
import signal
import tempfile

import pytest

from support.harness import wait_for
from support.images import busybox_image, file, hard_link

WORK = """
for round in $(seq 20); do
  echo $round >> one; md5sum two /data/* /etc/conf | tee -a /memory/log; ping -c 1 g0 > /dev/null; sync; sleep 0.1
done
cp /memory/log /data
"""


@pytest.fixture
def scenario(simclock):
    members = [file("app/one", "linked"), hard_link("app/two", "app/one"), file("data/seed", os.urandom(300_000))]
    image = busybox_image(simclock, *members, workingdir="/app", cmd=["sh", "-c", WORK])
    mounts = {"/data": {"volume": "data"}, "/memory": {"tmpfs": True}, "/etc/conf": {"text": "{{name}}"}}
    return {"duration": "9s", "guests": {"g": {"count": 6, "image": image, "mounts": mounts}}}


@pytest.fixture
def cache(simclock, monkeypatch):
    monkeypatch.setenv("XDG_CACHE_HOME", str(simclock.folder / "cache"))
    return simclock.folder / "cache/simclock/images/packed"


def copies_in(run):
    return sorted(run.dir.glob("agents/*/runs/*/sent/*"))


@pytest.mark.parametrize("kind", ["process", "vm"])
def test_one_digest_on_one_host_on_three_and_through_a_crash(simclock, scenario, vm_kernel, kind):
    scenario["guests"]["g"]["members"] = {"g1": {"kind": kind}}
    scenario["events"] = [{"at": "0.5s", "kill": "g1", "for": "0.1s"}]
    plain = simclock.run(scenario)
    assert len(plain.stdout("g0").splitlines()) == 60
    assert simclock.run(scenario, hosts=3, cores=1).digest == plain.digest
    simclock.check_crash_changes_nothing(scenario, plain)


def test_a_run_resumes_when_its_image_and_the_cache_are_gone(simclock, scenario, cache):
    plain = simclock.run(scenario)
    with simclock.held_at(1.5):
        run = simclock.start(scenario, hosts=2, cores=1, checkpoint_every="50ms")
        wait_for(lambda: any(line["checkpoint_ns"] >= 1e9 for line in run.progress), "a checkpoint")
        run.process.send_signal(signal.SIGINT)
        run.wait(None)
    shutil.rmtree(cache)
    shutil.rmtree(simclock.folder / scenario["guests"]["g"]["image"])
    assert simclock.start_resume(run.dir).wait().digest == plain.digest


def test_each_host_keeps_one_copy_for_all_guests_and_runs(simclock, scenario, cache):
    first, second = (simclock.run(scenario, hosts=2, cores=1) for _ in range(2))
    inodes = [[copy.stat().st_ino for copy in copies_in(run)] for run in (first, second)]
    assert inodes[0] == inodes[1] and len(set(inodes[0])) == 2


def test_a_damaged_cache_changes_no_result(simclock, scenario, cache):
    plain = simclock.run(scenario)
    for copy in [*cache.glob("*-*"), *copies_in(plain)]:
        with copy.open("r+b") as opened:
            opened.write(bytes(copy.stat().st_size // 2))
    assert simclock.run(scenario).digest == plain.digest


def test_a_cache_on_another_file_system_serves_too(simclock, scenario, monkeypatch):
    plain = simclock.run(scenario)
    with tempfile.TemporaryDirectory(dir="/dev/shm") as folder:
        monkeypatch.setenv("XDG_CACHE_HOME", folder)
        assert simclock.run(scenario).digest == plain.digest


def test_a_run_of_images_takes_nothing_from_the_hosts(simclock, scenario):
    run = simclock.run(scenario)
    (setup,) = run.dir.glob("agents/*/runs/*/setup")
    assert setup.stat().st_size < os.stat("/etc/ld.so.cache").st_size and b"ld.so.cache" not in setup.read_bytes()
