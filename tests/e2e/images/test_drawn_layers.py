"""Layers unpack to the tree that was packed, and to the one that umoci makes of them."""

import hashlib
import os
import random
import shutil
import subprocess
import tarfile

import pytest
import zstandard

from support.images import BUSYBOX, busybox_layer, file, folder, hard_link, link, make_layout, member, unpack
from support.layouts import Layout

# Few, so that layers meet. The last two are one letter, composed and not.
NAMES = ["a", "b", "._a", "n" * 120, "\u00e9", "e\u0301"]
TREES, LAYERS, CHANGES = 40, 4, 8
DEVICE_MODE = 0o601  # Without root, umoci makes a plain file of a device.
DESCRIBE = (
    f"find drawn ! -perm {DEVICE_MODE:o} -exec stat -c '%A %N' {{}} +; "
    f"find drawn ! -perm {DEVICE_MODE:o} -type f -exec stat -c '%n %h %s %Y' {{}} + -exec md5sum {{}} +"
)


def in_guest(simclock, image, script, kind="process"):
    guest = {"image": image.name, "kind": kind, "run": ["sh", "-c", script]}
    return sorted(simclock.run({"duration": "60s", "guests": {"box": guest}}).stdout("box").splitlines())


def natively(root):
    said = subprocess.check_output([BUSYBOX, "sh", "-c", DESCRIBE], cwd=root, env={"PATH": root / "bin"})
    assert len(lines := sorted(said.decode().splitlines())) > 5 * TREES
    return lines


def change_tree(draw, top):
    paths = sorted(top.rglob("*"))
    plain = [path for path in paths if not path.is_symlink()]
    place = draw.choice([top, *filter(os.path.isdir, plain)]) / draw.choice(NAMES)
    kind = draw.choice(["folder"] * 3 + ["file"] * 3 + ["link", "link", "hard link", "pipe", "nothing"])
    if place.is_dir() and not place.is_symlink():
        shutil.rmtree(place)
    place.unlink(missing_ok=True)
    if kind == "folder":
        place.mkdir()
        (place / draw.choice(NAMES)).write_bytes(draw.randbytes(9))
        place.chmod(draw.choice([0o700, 0o755, 0o1777]))
    elif kind == "file":
        place.write_bytes(draw.randbytes(draw.choice([0, 9, 5000])))
        place.chmod(draw.choice([0o600, 0o644, 0o4755]))
    elif kind == "link":
        place.symlink_to(os.path.relpath(draw.choice([top, *paths]), place.parent))
    elif kind == "pipe":
        os.mkfifo(place)
    elif kind == "hard link" and (files := [*filter(os.path.isfile, plain)]):
        os.link(draw.choice(files), place)


@pytest.mark.parametrize("seed, kind", [(1, "process"), (2, "process"), (3, "vm")])
def test_repacked_trees_come_back_as_they_were(simclock, vm_kernel, seed, kind):
    draw, layout = random.Random(seed), make_layout(simclock, busybox_layer())
    image, root = ["--image", f"{layout}:latest", "bundle"], simclock.folder / "bundle/rootfs"
    subprocess.run(["umoci", "unpack", "--rootless", *image], check=True)
    for layer in range(LAYERS):
        for tree in range(TREES):
            (top := root / f"drawn/{tree}").mkdir(parents=True, exist_ok=True)
            for _ in range(CHANGES):
                change_tree(draw, top)
        for path in (root / "drawn").rglob("*"):
            # umoci rounds times, and packs a file's names together only if it sees that all have changed.
            if path.lstat().st_mtime > LAYERS or path.lstat().st_nlink > 1:
                os.utime(path, (layer + 1, layer + 1), follow_symlinks=False)
        subprocess.run(["umoci", "repack", "--refresh-bundle", *image], check=True)
    assert in_guest(simclock, layout, DESCRIBE, kind) == natively(root)


def draw_layer(draw, top, kinds):
    """`kinds` has what is at each path so far. Whiteouts come first, where all unpackers agree on them."""
    members = []

    def forget(path, itself=True):
        for each in [each for each in kinds if each.startswith(path + "/") or (itself and each == path)]:
            del kinds[each]

    def some(*wanted):
        return [path for path, kind in kinds.items() if kind in wanted]

    for _ in range(draw.randrange(3)):
        parent, name = draw.choice(some("folder")), draw.choice([*NAMES, ".wh..opq"])
        members.append(file(f"{parent}/.wh.{name}"))
        forget(*((parent, False) if name == ".wh..opq" else (f"{parent}/{name}",)))
    for _ in range(CHANGES):
        path = f"{draw.choice(some('folder'))}/{draw.choice(NAMES)}"
        kind = draw.choice(["folder"] * 3 + ["file"] * 3 + ["link", "hard link", "hard link", "device", "pipe"])
        if not kind == kinds.get(path) == "folder":
            forget(path)
        if kind == "hard link" and (others := some("file", "device", "pipe")):
            members.append(hard_link(path, other := draw.choice(others)))
            kind = kinds[other]
            members[-1][0].mode = DEVICE_MODE if kind == "device" else 0o644
        elif kind == "folder":
            members.append(folder(draw.choice(["", "./", "/"]) + path, draw.choice([0o700, 0o755, 0o1777])))
        elif kind == "link":
            target = f"{top}/made-{draw.randrange(3)}/below"
            members.append(link(path, draw.choice(["/" + target, os.path.relpath(target, os.path.dirname(path))])))
            members.append(file(f"{path}/{draw.choice(NAMES)}", draw.randbytes(9)))
        elif kind == "device":
            members.append(member(path, draw.choice([tarfile.CHRTYPE, tarfile.BLKTYPE]), DEVICE_MODE))
        elif kind == "pipe":
            members.append(member(path, tarfile.FIFOTYPE, 0o644))
        else:
            kind = "file"
            members.append(file(path, draw.randbytes(draw.choice([0, 9, 5000]))))
            if draw.random() < 0.3:
                members[-1][0].pax_headers = {
                    "SCHILY.acl.access": "user::rw-,user:7:r--,group::---,mask::r--,other::r--"
                }
        kinds[path] = kind
    return members


@pytest.mark.parametrize("seed", [1, 2, 3])
def test_drawn_layers_give_umocis_tree_wherever_their_whiteouts_stand(simclock, seed):
    draw = random.Random(seed)
    trees = {f"drawn/{tree}": {f"drawn/{tree}": "folder"} for tree in range(TREES)}
    base = [*busybox_layer(), folder("drawn"), *map(folder, trees)]
    layers = [[each for top, kinds in trees.items() for each in draw_layer(draw, top, kinds)] for _ in range(LAYERS)]
    layout = make_layout(simclock, base, *layers)
    expected = natively(unpack(simclock, layout))
    assert in_guest(simclock, layout, DESCRIBE) == expected
    late = [sorted(layer, key=lambda each: "/.wh." in each[0].name) for layer in layers]
    assert in_guest(simclock, make_layout(simclock, base, *late), DESCRIBE) == expected


def test_a_whiteout_does_not_reach_through_a_link_that_its_layer_makes_or_replaces(simclock):
    lower = [file("made/x"), file("kept/x"), link("replaced", "kept")]
    upper = [link("made", "kept"), file("made/.wh.x"), file("replaced/.wh..wh..opq"), folder("replaced")]
    layout = make_layout(simclock, busybox_layer(), lower, upper)
    assert in_guest(simclock, layout, "find kept replaced") == ["kept", "kept/x", "replaced"]


def test_a_file_behind_a_dangling_link_is_made_inside_the_image(simclock):
    layout = make_layout(simclock, busybox_layer(), [link("away", "/no/such"), file("away/outside")])
    assert (unpack(simclock, layout) / "no/such/outside").exists()
    assert in_guest(simclock, layout, "find /no -type f") == ["/no/such/outside"]


def test_a_hard_links_header_gives_the_files_mode_and_owner_as_in_docker(simclock):
    layer = [file("first"), member("second", tarfile.LNKTYPE, 0o750, (7, 8), "first")]
    layout = make_layout(simclock, busybox_layer(), layer)
    assert in_guest(simclock, layout, "stat -c '%a %u %g' first second") == ["750 7 8"] * 2


@pytest.mark.parametrize("form", ["gnu", "posix --sparse-version=0.0", "posix --sparse-version=0.1", "posix"])
def test_sparse_files_keep_their_holes_wherever_those_lie(simclock, form):
    files = {"hole": [], "begins": [0], "middle": [300_000], "ends": [999_999], "many": range(0, 900_000, 20_000)}
    for name, places in files.items():
        with open(name, "wb") as sparse:
            sparse.truncate(1_000_000)
            for place in places:
                os.pwrite(sparse.fileno(), b"x", place)
    layer = subprocess.check_output(["tar", "c", "--sparse", *f"--format={form}".split(), *files])
    assert len(layer) < 1_000_000
    layout = Layout(simclock.folder / "image")
    sums = [f"{hashlib.md5((simclock.folder / name).read_bytes()).hexdigest()}  {name}" for name in files]
    assert in_guest(simclock, layout.list(layout.image(layer)), "md5sum " + " ".join(files)) == sorted(sums)


def test_zstd_with_a_long_window_is_read_and_is_refused_when_cut_short(simclock):
    def pack(tar):
        settings = zstandard.ZstdCompressionParameters.from_level(1, window_log=28)
        packer = zstandard.ZstdCompressor(compression_params=settings).compressobj()
        return packer.compress(tar) + packer.flush()

    def in_frames(tar):
        return b"\x50\x2a\x4d\x18\1\0\0\0!" + pack(tar[:700]) + pack(tar[700:])

    layout = Layout(simclock.folder / "image")
    layout.list(layout.saying("long", pack=in_frames))
    (archive := simclock.folder / "image.zst").write_bytes(pack(subprocess.check_output(["tar", "cC", "image", "."])))
    assert in_guest(simclock, archive, "cat word") == ["long"]
    layout.list(layout.saying("long", pack=lambda tar: pack(tar)[:-1]))
    scenario = simclock.scenario_file({"duration": "1s", "guests": {"box": {"image": "image", "run": "true"}}})
    assert "cut short" in simclock("check", scenario, status=2).stderr
