"""What files cost follows their data, and not their apparent size or their names."""

import os
import random
import subprocess

from support.harness import Run, live_glob
from support.rig import DESKS, PORT

MIB = 1 << 20
TIB = 1 << 40


def make_sparse(name, size, places):
    """Returns what it has put at each place."""
    pieces = {place: random.Random(place).randbytes(length) for place, length in places.items()}
    with open(name, "wb") as file:
        file.truncate(size)
        for place, piece in pieces.items():
            os.pwrite(file.fileno(), piece, place)
    return pieces


def check_sparse(path, size, pieces):
    assert path.stat().st_size == size and path.stat().st_blocks * 512 < 16 * MIB
    with open(path, "rb") as file:
        for place, piece in pieces.items():
            assert os.pread(file.fileno(), len(piece), place) == piece


def bytes_received(rig, node):
    lines = subprocess.check_output([*rig._inside(node), "cat", "/proc/net/dev"], text=True).splitlines()
    return next(int(line.split(":")[1].split()[0]) for line in lines if "eth0:" in line)


def test_a_guest_reads_and_changes_a_sent_file_of_terabytes_of_holes(simclock):
    size = 4 * TIB - (1 << 30)
    pieces = make_sparse("disk", size, {5000: 9000, TIB + 1: 3 * MIB})
    with open("disk", "r+b") as file:
        os.pwrite(file.fileno(), b"end\n", size - 4)
    script = "tail -c 4 disk; printf new | dd of=disk bs=1 seek=2T conv=notrunc status=none; tail -c 4 disk"
    guest = {"files": ["disk"], "keep": "none", "run": ["sh", "-c", script]}
    run = simclock.run({"duration": "1h", "guests": {"a": guest}}, hosts=2)
    assert run.stdout("a") == "end\nend\n"
    simclock("files", run.dir, "a", out="out")
    check_sparse(simclock.folder / "out/disk", size, {**pieces, 2 * TIB - 2: b"\0\0new\0", size - 5: b"\0end\n"})


def test_holes_do_not_travel_between_hosts(simclock, make_rig):
    rig = make_rig(3)
    pieces = make_sparse("disk", TIB, {0: MIB + 1, TIB // 2 - 7: MIB})
    scenario = {"duration": "1h", "guests": {"a": {"files": ["disk"], "keep": "none", "run": "sleep 3"}}}
    with simclock.held_at(1):
        run = rig.start(scenario, detach=True, cluster=rig.cluster_file([0, 1])).wait()
        os.unlink("disk")
        words = ["hosts", run.dir, "add", f"{rig.address(2)}:{PORT}"]
        Run(simclock, simclock.fresh_path("change"), words, rig._inside(DESKS[0])).wait()
        assert len(live_glob(rig.data(2), "runs/*/sent/*")) == 1
    Run(simclock, run.dir, ["attach", run.dir], rig._inside(DESKS[0])).wait()
    out = simclock.fresh_path("fetched")
    rig.command("files", run.dir, run.dir, out=out).wait()
    check_sparse(out / "a/disk", TIB, pieces)
    assert bytes_received(rig, 2) + bytes_received(rig, DESKS[0]) < 64 * MIB


def test_small_files_cross_the_network_about_once_whatever_their_names(make_rig):
    rig = make_rig(2)
    sizes = {f"{random.Random(number).getrandbits(64):016x}": 4000 + number % 2 * 2000 for number in range(1500)}
    program = (
        "import random\nfor name, size in sizes.items(): open(name, 'wb').write(random.Random(name).randbytes(size))"
    )
    guest = {"run": ["python3", "-S", "-c", f"sizes = {sizes}\n{program}"]}
    run = rig.start({"duration": "1h", "guests": {"a": guest}}).wait()
    for name, size in sizes.items():
        assert (run.files("a") / name).read_bytes() == random.Random(name).randbytes(size)
    assert bytes_received(rig, DESKS[0]) < 3 * sum(sizes.values())


def test_data_that_has_become_a_hole_in_the_only_copy_is_mended(simclock):
    size = 1 << 30
    pieces = make_sparse("disk", size, {0: MIB, size // 2: 8192})
    run = simclock.run({"duration": "1s", "guests": {"a": {"files": ["disk"], "keep": "none", "run": "true"}}})
    os.unlink("disk")
    (copy,) = live_glob(run.dir, "agents/*/runs/*/sent/*")
    subprocess.run(["fallocate", "--punch-hole", f"--offset={size // 2}", f"--length={MIB}", copy], check=True)
    simclock("files", run.dir, "a", out="out")
    check_sparse(simclock.folder / "out/disk", size, pieces)
