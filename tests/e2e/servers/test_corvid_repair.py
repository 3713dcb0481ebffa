"""corvid-repair's client and checker. A stand-in for librados keeps the objects in files, which the tests spoil."""

import collections
import math
import os
import re
import shutil
import subprocess
import zlib

import pytest

from support.harness import BUILD, ROOT, wait_for
from support.images import BUSYBOX, busybox_layer, file, programs_layer, tar_of
from support.small_programs import c_source, compile_c

CORVID = ROOT / "examples/corvid"
CLIENT = BUILD / "examples/corvid/corvid-repair-client"
VERSION, BLOCK, EXTENT, OBJECT = 8, 4096, 65536, 1 << 20


class Lab:
    """Runs the client natively, and keeps its output as a results folder would."""

    def __init__(self, simclock):
        self.folder = simclock.folder
        os.rename(compile_c(simclock, c_source("librados_on_files.c"), "-shared", "-fPIC"), "librados.so.2")
        self.pool = self.folder / "pool"
        self.pool.mkdir()
        self.clients = []

    def start(self, guest, flags, pool="pool"):
        (output := self.folder / "guests" / guest / "stdout").parent.mkdir(parents=True, exist_ok=True)
        environment = {"LD_LIBRARY_PATH": self.folder, "POOL": pool}
        with output.open("w") as out:
            client = subprocess.Popen([CLIENT, *flags.split()], env=environment, stdout=out, stderr=subprocess.PIPE)
        client.output = output
        self.clients.append(client)
        return client

    def load(self, flags=""):
        assert self.start("loader", f"--job load {flags}").wait() == 0

    def read_back(self, flags=""):
        return self.start("reader0", f"--job read-back {flags}")

    def request(self, number, flags="", **where):
        return self.start(f"client{number}", f"--client {number} --rate 5000 {flags}", **where)

    def stop(self, *clients):
        """Once each has some hundreds of answers, or has ended."""
        wait_for(lambda: all(each.poll() or each.output.stat().st_size > 50_000 for each in clients), "answers")
        for client in clients:
            client.terminate()
        return [client.wait() for client in clients]

    def check_history(self):
        done = subprocess.run([CORVID / "ceph/check_history.py", self.folder], capture_output=True, text=True)
        return done.returncode, done.stdout + done.stderr


@pytest.fixture
def lab(simclock):
    yield (made := Lab(simclock))
    for client in made.clients:
        client.kill()
        client.wait()


def put(path, offset, data):
    with path.open("r+b") as opened:
        os.pwrite(opened.fileno(), data, VERSION + offset)


def get(path, offset, size):
    return path.read_bytes()[VERSION + offset :][:size]


@pytest.mark.parametrize("kind", ["pooled", "random"])
def test_concurrent_writers_of_a_sound_store_pass(lab, kind):
    flags = f"--objects 3 --bytes {kind}"
    lab.load(flags)
    clients = [lab.request(number, f"{flags} --writes 0.5") for number in range(3)]
    wait_for(lambda: all(client.output.stat().st_size for client in clients), "the clients to start")
    assert lab.read_back(flags).wait() == 0 and lab.stop(*clients) == [0, 0, 0]
    status, said = lab.check_history()
    assert status == 0 and int(re.match(r"(\d+) requests for 3 objects are linearizable", said)[1]) > 1000


DAMAGE = {
    "a flipped bit": (lambda one, _: put(one, OBJECT - 1, bytes([get(one, OBJECT - 1, 1)[0] ^ 1])), "extent 15 of"),
    "another object's bytes": (lambda one, other: put(one, EXTENT, get(other, EXTENT, EXTENT)), "extent 1 of"),
    "another extent's bytes": (lambda one, _: put(one, 2 * EXTENT, get(one, 0, EXTENT)), "extent 2 of"),
    "zeros": (lambda one, _: put(one, 0, bytes(EXTENT)), "extent 0 of"),
    "a short object": (lambda one, _: os.truncate(one, OBJECT), "a read of object 0 gave"),
    "a missing object": (lambda one, _: one.unlink(), "object-0: No such file"),
}


@pytest.mark.parametrize("damage", DAMAGE)
@pytest.mark.parametrize("kind", ["pooled", "random"])
def test_the_client_notices_a_wrong_answer(lab, kind, damage):
    lab.load(f"--objects 2 --bytes {kind}")
    assert lab.read_back(f"--bytes {kind}").wait() == 0
    spoil, complaint = DAMAGE[damage]
    spoil(lab.pool / "object-0", lab.pool / "object-1")
    for client in lab.read_back(f"--bytes {kind}"), lab.request(0, f"--bytes {kind} --writes 0"):
        assert lab.stop(client) == [1] and complaint in client.stderr.read().decode()


def test_the_client_notices_a_torn_write_and_an_object_that_has_grown(lab):
    lab.load()
    path = lab.pool / "object-0"
    old = get(path, 6 * EXTENT - BLOCK, BLOCK)
    assert lab.stop(lab.request(0, "--writes 1")) == [0] and lab.read_back().wait() == 0
    put(path, 6 * EXTENT - BLOCK, old)
    assert b"extent 5 of object 0 holds what nobody wrote" in lab.read_back().communicate()[1]
    put(path, OBJECT, b"x")
    assert b"gave 1048577 bytes" in lab.read_back().communicate()[1]


def test_the_checker_notices_a_read_from_a_stale_copy(lab):
    lab.load()
    shutil.copytree(lab.pool, "copy")
    assert lab.stop(lab.request(0)) == [0] and lab.check_history()[0] == 0
    assert lab.stop(lab.request(1, "--writes 0", pool="copy")) == [0]
    status, said = lab.check_history()
    assert status == 1 and re.search("client1's read of version 1 .* is stale", said)


def test_the_checker_notices_a_write_that_was_confirmed_and_lost(lab):
    lab.load()
    assert lab.stop(lab.request(0, "--writes 1")) == [0]
    old = get(lab.pool / "object-0", 3 * EXTENT, EXTENT)
    assert lab.stop(lab.request(1, "--writes 1")) == [0]
    assert lab.read_back().wait() == 0 and lab.check_history()[0] == 0
    put(lab.pool / "object-0", 3 * EXTENT, old)
    assert lab.read_back().wait() == 0
    status, said = lab.check_history()
    assert status == 1 and re.search(r"reader0's read .* found write \d+ in extent 3, where the latest was", said)


def test_the_checker_notices_two_primaries_and_a_history_that_is_not_whole(lab):
    lab.load()
    shutil.copytree(lab.pool, "copy")
    first = lab.request(0, "--writes 1")
    assert lab.stop(first) == [0] and lab.stop(lab.request(1, "--writes 1", pool="copy")) == [0]
    status, said = lab.check_history()
    assert status == 1 and "has the version of another write" in said
    first.output.write_text(first.output.read_text().replace(" write ", " ", 1))
    assert lab.check_history() == (1, "client0 did not print an answer for each of its requests\n")


@pytest.mark.parametrize("kind", ["pooled", "random"])
def test_objects_share_blocks_as_their_kind_says_and_do_not_compress(lab, kind):
    objects, pool = 40, (256 << 20) // BLOCK
    lab.load(f"--objects {objects} --bytes {kind}")
    contents = [get(path, 0, OBJECT) for path in lab.pool.iterdir()]
    blocks = collections.Counter(each[at : at + BLOCK] for each in contents for at in range(0, OBJECT, BLOCK))
    assert all(blocks[each[:BLOCK]] == 1 for each in contents) and len(zlib.compress(contents[0])) > OBJECT
    if kind == "random":
        assert len(blocks) == objects * 256
    else:
        assert len(blocks) - objects == pytest.approx(pool * (1 - math.exp(-objects * 255 / pool)), abs=100)


def test_one_object_of_each_ten_is_drawn_and_read_back(lab):
    lab.load("--objects 45")
    readers = [lab.start(f"reader{n}", f"--job read-back --objects 45 --client {n} --clients 2") for n in range(2)]
    assert [reader.wait() for reader in readers] == [0, 0]
    drawn = [int(each) for reader in readers for each in re.findall(r"object (\d+)", reader.output.read_text())]
    assert sorted(each // 10 for each in drawn) == [0, 1, 2, 3, 4] and len({each % 10 for each in drawn}) > 1


def test_requests_are_poisson_and_zipf_and_signals_end_their_phases(simclock, lab):
    command = "./client --objects 20 --job load >/dev/null && exec ./client --objects 20"
    client = {
        "run": ["sh", "-c", command],
        "files": {"client": str(CLIENT), "librados.so.2": "librados.so.2"},
        "env": {"LD_LIBRARY_PATH": ".", "POOL": "/tmp"},
    }
    signals = {"200s": "SIGUSR1", "600s": "SIGUSR2", "800s": "SIGTERM"}
    events = [{"at": at, "signal": "client", "with": signal} for at, signal in signals.items()]
    run = simclock.run({"duration": "15min", "guests": {"client": client}, "events": events}, cores=1)
    answers = re.findall(r"(\w+) (\w+) \S+ ms, from (\d+) to \d+: object (\d+)", run.stdout("client"))
    phases, kinds, dues, objects = zip(*answers)
    assert collections.Counter(phases) == pytest.approx({"before": 1000, "during": 2000, "after": 1000}, rel=0.1)
    assert kinds.count("write") / len(kinds) == pytest.approx(0.1, abs=0.015)
    long_gaps = sum(int(later) - int(due) > 0.2e9 for due, later in zip(dues, dues[1:]))
    assert long_gaps / len(dues) == pytest.approx(1 / math.e, abs=0.025)
    weights = [rank**-0.99 for rank in range(1, 21)]
    for rank in 0, 1, 19:
        assert objects.count(str(rank)) / len(objects) == pytest.approx(weights[rank] / sum(weights), abs=0.02)


@pytest.mark.parametrize("osds, others", [(None, 600 + 600 + 2 * 40), (120, 120 + 120 + 2 * 8)])
def test_the_scenario_loads_at_both_its_sizes(simclock, osds, others):
    stand_ins = [file(name, BUSYBOX, 0o755) for name in ["bin/ceph-mgr", "usr/bin/python3"]]
    (image := simclock.folder / "image.tar").write_bytes(
        tar_of([*busybox_layer(), *stand_ins, *programs_layer(CLIENT)])
    )
    settings = [f"vars.image={image}", *([f"vars.osds={osds}"] if osds else [])]
    plan = simclock("check", CORVID / "repair.yaml", set=settings).stdout
    assert re.search(rf"guests +{others + 5},", plan)
