"""Drawn changes to an image's files, and drawn new images, in both kinds of guest. UPGRADE_SEEDS chooses more runs."""

import os
import random
import tarfile

import pytest

from support.eventful import KINDS, of_kind
from support.images import busybox_layer, file, folder, link, member, tar_of
from support.upgrade_model import Disk, draw_image, walk

TREES = 40  # In each run. Each has its own folder, and its own draws.
LIVES = 5
SECONDS_OF_A_LIFE = 4
LOOK = """
find . -mindepth 1 | xargs stat -c 'node %n %a %u %i %F'
find . -type l | xargs -r stat -c 'link %N'
find . -type f | xargs -r grep -H . | sed 's/^/line /'
echo end
"""


def members_of(image, top):
    yield folder(top)
    first_names = {}
    for path, _, node in walk(image):
        name = "/".join((top, *path))
        if node.kind == "folder":
            yield folder(name, node.mode, (node.owner, 0))
        elif node.kind == "link":
            yield link(name, node.text)
        elif first_names.setdefault(node, name) == name:
            yield file(name, node.text, node.mode, (node.owner, 0))
        else:
            yield member(name, tarfile.LNKTYPE, node.mode, (node.owner, 0), first_names[node])


def described(nodes):
    """Of (path, kind, mode, owner, lines, identity). Each file is given with the first of its names."""
    first_names = {}
    return {path: (*facts, first_names.setdefault(identity, path)) for path, *facts, identity in sorted(nodes)}


def expected_in(disk):
    nodes = walk(disk.top)
    return described(("/".join(path), n.kind, n.mode, n.owner, n.text.split(), id(n)) for path, _, n in nodes)


def seen_in(output):
    """For each tree."""
    nodes, lines = [[] for _ in range(TREES)], {}
    for sort, rest in (line.split(" ", 1) for line in output.splitlines()):
        if sort == "node":
            name, mode, owner, inode, kind = rest.split(" ", 4)
            _, tree, *path = name.split("/")
            kind = {"directory": "folder", "symbolic link": "link"}.get(kind, "file")
            if path:
                nodes[int(tree)].append(
                    ("/".join(path), kind, int(mode, 8), int(owner), lines.setdefault(name, []), inode)
                )
        else:
            name, text = rest.replace("'", "").split(" -> " if sort == "link" else ":")
            lines[name].append(text)
    return [described(each) for each in nodes]


@pytest.mark.parametrize("seed", range(int(os.environ.get("UPGRADE_SEEDS", 1))))
def test_both_kinds_keep_what_is_their_own_and_get_the_rest_from_each_new_image(simclock, seed):
    draw = random.Random(seed)

    def pack(images):
        members = [member for tree, image in enumerate(images) for member in members_of(image, f"t/{tree}")]
        path = simclock.fresh_path("image")
        path.write_bytes(tar_of([*busybox_layer(), folder("t"), *members]))
        return path.name

    images = [draw_image(draw) for _ in range(TREES)]
    disks, history = [Disk(image) for image in images], [[] for _ in range(TREES)]
    shipped, events, expected = [(images, pack(images))], [], []
    script = "set -e; life=$(cat /var/life || echo 0); echo $((life + 1)) >/var/life" + LOOK + "case $life in\n"
    without_upgrade = draw.randrange(LIVES)
    for life in range(LIVES):
        expected.append([expected_in(disk) for disk in disks])
        script += f"{life})\n"
        for tree, disk in enumerate(disks):
            history[tree].append([disk.draw_change(draw) for _ in range(draw.randrange(7))])
            script += "; ".join([f"cd /t/{tree}", *history[tree][-1]]) + "\n"
        script += "sync\n"
        if life < LIVES - 1:
            script += "".join(f"cd /t/{tree}; {disk.draw_lost_write(draw)}\n" for tree, disk in enumerate(disks))
            script += draw.choice(["", "mkdir /var/$life; sync /var\n"])  # That saves their times, but not their bytes.
            events.append({"at": f"{SECONDS_OF_A_LIFE * (life + 1)}s", "kill": KINDS, "for": "10ms"})
            if life != without_upgrade:
                images = [draw_image(draw, image) for image in images]
                shipped.append(draw.choice(shipped) if draw.random() < 0.25 else (images, pack(images)))
                images, events[-1]["image"] = shipped[-1]
                for disk, image in zip(disks, images):
                    disk.change_image(image)
        script += ";;\n"
    (simclock.folder / "lives").write_text(script + "esac; sleep 99\n")
    guest = {"image": shipped[0][1], "workdir": "/t", "run": "sh /lives", "cpu": "free", "expect": "running"}
    guest["mounts"] = {"/lives": "lives"}
    guests = {kind: {**of_kind(kind), **guest} for kind in KINDS}
    run = simclock.run({"duration": f"{SECONDS_OF_A_LIFE * LIVES}s", "guests": guests, "events": events})

    for kind in KINDS:
        outputs = run.stdout(kind).split("end\n")[:-1]
        assert len(outputs) == LIVES
        for life, output in enumerate(outputs):
            for tree, seen in enumerate(seen_in(output)):
                assert seen == expected[life][tree], f"{kind}, tree {tree}, after {history[tree][:life]}"
        for tree, disk in enumerate(disks):
            top = run.files(kind) / str(tree)
            kept = {
                str(path.relative_to(top)): os.readlink(path) if path.is_symlink() else path.read_text()
                for path in top.rglob("*")
                if path.is_symlink() or path.is_file()
            }
            final = {"/".join(path): node.text for path, _, node in walk(disk.top)}
            wanted = {path: final.get(path) for path in disk.changed_paths() | kept.keys()}
            assert kept == wanted, f"the results of {kind}, tree {tree}, after {history[tree]}"
