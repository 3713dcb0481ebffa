"""Every form in which an image ships, how its layers add up, and what is refused."""

import gzip
import io
import json
import os
import shutil
import subprocess
import tarfile

import pytest

from support.images import busybox_layer, convert, file, folder, hard_link, link, make_layout, member, tar_of, unpack

LOWER = [
    *map(folder, ["app", "app/gone", "app/opaque", "app/opaque/both", "app/becomes-file", "real"]),
    *(file(f"app/{name}", name) for name in ["kept", "old", "gone/a", "opaque/a", "opaque/both/a", "becomes-file/a"]),
    file("app/becomes-folder"),
    file("app/first", "linked"),
    hard_link("app/second", "app/first"),
    hard_link("app/third", "app/first"),
    link("app/way", "/real"),
]
UPPER = [
    file("app/.wh.gone"),
    file("app/.wh.never-was"),
    file("app/old", "new" * 5000, 0o4750),
    folder("app/opaque", 0o750),
    folder("app/opaque/both"),
    file("app/opaque/both/b"),
    file("app/opaque/.wh..wh..opq"),
    file("app/becomes-file", "a file"),
    folder("app/becomes-folder"),
    file("app/third", "apart"),
    file("app/way/through-a-link"),
    file("app/größe " + "n" * 200, bytes(9000)),
    member("app/pipe", tarfile.FIFOTYPE, 0o600),
]
DESCRIBE = (
    "find app real | sort | while read -r name; do stat -c '%A %N' \"$name\"; "
    'if [ -f "$name" ]; then stat -c "%h %Y" "$name"; md5sum < "$name"; fi; done'
)


def scenario_of(image, script="true"):
    image = image if isinstance(image, (str, dict)) else image.name
    return {"duration": "60s", "guests": {"box": {"image": image, "run": ["sh", "-c", script]}}}


def refusal(simclock, image):
    return simclock("check", simclock.scenario_file(scenario_of(image)), status=2).stderr


def gzipped(path):
    packed = path.with_suffix(".gz")
    packed.write_bytes(gzip.compress(path.read_bytes(), 1))
    return packed


def blobs_of(layout):
    """The manifest's file, the configuration's, and the layers'."""
    blob = lambda descriptor: layout / "blobs" / descriptor["digest"].replace(":", "/")
    manifest = blob(json.loads((layout / "index.json").read_text())["manifests"][0])
    parts = json.loads(manifest.read_text())
    return manifest, blob(parts["config"]), [blob(layer) for layer in parts["layers"]]


def flip(path, offset):
    contents = bytearray(path.read_bytes())
    contents[offset] ^= 1
    path.write_bytes(contents)


def test_every_form_gives_the_tree_that_umoci_unpacks(simclock):
    layout = make_layout(simclock, busybox_layer(), LOWER, UPPER)
    root = unpack(simclock, layout)
    saved = convert(simclock, layout, "docker-archive")
    zstd = convert(simclock, layout, "oci", "--dest-compress-format=zstd", "--dest-compress")
    forms = [layout, saved, gzipped(saved), convert(simclock, layout, "oci-archive"), zstd, root]
    native = subprocess.check_output([root / "bin/sh", "-c", DESCRIBE], cwd=root, env={"PATH": root / "bin"}, text=True)
    assert "opaque/both/b" in native and "opaque/both/a" not in native and "gone" not in native
    runs = [simclock.start(scenario_of(form, DESCRIBE), cores=1) for form in forms]
    assert [run.wait().stdout("box") for run in runs] == [native] * len(forms)
    assert len({run.digest for run in runs}) == 1


def test_a_layer_that_umoci_inserts_is_read_though_it_has_no_padding(simclock):
    layout = make_layout(simclock, busybox_layer())
    (simclock.folder / "word").write_text("last")
    subprocess.run(["umoci", "insert", "--rootless", "--image", f"{layout}:latest", "word", "/word"], check=True)
    for form in [layout, convert(simclock, layout, "docker-archive")]:
        assert simclock.run(scenario_of(form, "cat word")).stdout("box") == "last"


def test_a_name_chooses_among_several_images(simclock):
    layout = make_layout(simclock, busybox_layer(), [file("which", "one")], tag="one")
    make_layout(simclock, busybox_layer(), [file("which", "two")], tag="two", into=layout)
    assert "it holds several images, so write PATH:NAME to choose one; it has one, two" in refusal(simclock, layout)
    assert "it holds no image 'three'; it has one, two" in refusal(simclock, f"{layout.name}:three")
    assert simclock.run(scenario_of(f"{layout.name}:two", "cat which")).stdout("box") == "two"
    assert simclock.run(scenario_of({"from": layout.name, "name": "one"}, "cat which")).stdout("box") == "one"


@pytest.mark.parametrize(
    "members, cause",
    [
        ([file("../outside")], "the path ../outside escapes from the image"),
        ([file("a/../../outside")], "escapes from the image"),
        ([hard_link("shadow", "../../etc/shadow")], "escapes from the image"),
        ([hard_link("shadow", "/etc/shadow")], "a hard link to /etc/shadow, which is no file in the image"),
        ([link("up", "../.."), file("up/outside")], "up/outside: it escapes from the image"),
        ([link("loop", "loop"), file("loop/a")], "no folder that can be entered"),
        ([file("etc/.wh...")], "the whiteout escapes"),
    ],
)
def test_a_layer_that_escapes_is_refused_by_name(simclock, members, cause):
    layout = make_layout(simclock, [folder("etc")], members)
    said = refusal(simclock, layout)
    assert f"layer 2 of 2 (blobs/sha256/{blobs_of(layout)[2][1].name})" in said and cause in said


def test_a_damaged_part_is_refused_by_name_even_after_a_sound_run(simclock):
    sound = make_layout(simclock, busybox_layer(), [file("data", os.urandom(9000))])
    for part in range(3):
        layout = shutil.copytree(sound, simclock.fresh_path("copy"))
        simclock("check", simclock.scenario_file(scenario_of(layout)))
        manifest, config, layers = blobs_of(layout)
        victim = [manifest, config, layers[1]][part]
        flip(victim, victim.stat().st_size // 2)
        assert victim.name in (said := refusal(simclock, layout)) and "damaged" in said
    layers[0].unlink()
    assert f"{layers[0].name}): it is missing" in refusal(simclock, layout)


def test_a_damaged_archive_from_docker_save_is_refused(simclock):
    saved = convert(simclock, make_layout(simclock, busybox_layer(), [file("data", "marker")]), "docker-archive")
    whole = saved.read_bytes()
    flip(saved, whole.rindex(b"marker"))
    assert "layer 2 of 2" in (said := refusal(simclock, saved)) and "do not have the digest sha256:" in said
    saved.write_bytes(whole[: len(whole) // 2])
    assert f"{saved}: it is damaged" in refusal(simclock, saved)


@pytest.mark.parametrize("transport", ["oci", "docker-archive"])
def test_another_architecture_is_refused_by_name(simclock, transport):
    image = convert(simclock, make_layout(simclock, busybox_layer(), architecture="arm64"), transport)
    assert f"{image}: it is for linux/arm64" in refusal(simclock, image)


def test_what_is_no_image_is_refused_with_advice(simclock):
    assert "save one with `docker save" in refusal(simclock, "redis:7")
    (simclock.folder / "notes").write_text("no archive\n" * 100)
    assert "is no tar archive" in refusal(simclock, "notes")
    layout = make_layout(simclock, busybox_layer())
    subprocess.run(["tar", "cf", "layers.tar", "-C", layout, "blobs"], check=True)
    assert "it has layers, but neither manifest.json nor oci-layout" in refusal(simclock, "layers.tar")


def root_file_system(prefix):
    """As the examples' make-image scripts give it, with `./`, or as `docker export` does, with no prefix."""
    null = member("dev/null", tarfile.CHRTYPE, 0o666)
    own = [
        file("home/app/word", "one", 0o600, (70, 71)),
        member("home/again", tarfile.LNKTYPE, 0o600, (70, 71), prefix + "home/app/word"),
    ]
    members = [*busybox_layer(), folder("dev"), null, folder("proc"), folder("sys"), file("manifest.json", "{}"), *own]
    for info, _ in members:
        info.name = prefix + info.name
    return tar_of([folder("./")] * bool(prefix) + members)


@pytest.mark.parametrize("prefix, pack", [("./", bytes), ("", bytes), ("./", gzip.compress)])
def test_a_tar_of_a_root_file_system_is_an_image(simclock, prefix, pack):
    (images := simclock.folder / "images").mkdir()
    (images / "store.tar").write_bytes(pack(root_file_system(prefix)))
    command = "stat -c '%u:%g %a %h %s' /home/again"
    assert (
        simclock.run({"duration": "5s", "guests": {"box": {"image": "images/store.tar", "run": command}}}).stdout("box")
        == "70:71 600 2 3\n"
    )
    project = {"services": {"box": {"image": "store", "command": command}}, "x-simclock": {"duration": "5s"}}
    assert simclock.run(project, images=images).stdout("box") == "70:71 600 2 3\n"


def test_a_tar_of_a_root_file_system_that_was_cut_short_is_refused(simclock):
    (simclock.folder / "cut.tar").write_bytes(root_file_system("./")[:100_000])
    assert "cut.tar: " in refusal(simclock, "cut.tar")


def last_header_of(tar):
    return tarfile.open(fileobj=io.BytesIO(tar)).getmembers()[-1].offset


def with_a_flipped_bit(tar):
    stored = gzip.compress(tar, 0)
    at = stored.index(b"one\0\0\0\0")
    return stored[:at] + b"n" + stored[at + 1 :]


DAMAGE = {
    "a flipped bit under gzip": with_a_flipped_bit,
    "gzip without its CRC": lambda tar: gzip.compress(tar, 1)[:-8],
    "a second gzip member without its start": lambda tar: gzip.compress(tar[: last_header_of(tar)], 1) + b"?" * 99,
    "a zeroed header": lambda tar: tar[: last_header_of(tar) - 1024] + bytes(1024) + tar[last_header_of(tar) :],
    "a cut between members": lambda tar: tar[: last_header_of(tar)],
}


@pytest.mark.parametrize("damage", DAMAGE)
def test_a_damaged_tar_of_a_root_file_system_is_refused(simclock, damage):
    (simclock.folder / "bad.tar").write_bytes(DAMAGE[damage](root_file_system("./")))
    assert "it is damaged" in refusal(simclock, "bad.tar").partition("bad.tar: ")[2]


@pytest.mark.parametrize("last_size", [0, 1, 511, 512, 513])
def test_gzip_may_have_several_members_and_padding(simclock, last_size):
    tar = tar_of([*busybox_layer(), file("last", "x" * last_size)])
    (simclock.folder / "good.tgz").write_bytes(gzip.compress(tar[:9999], 1) + gzip.compress(tar[9999:], 1) + bytes(700))
    assert simclock.run(scenario_of("good.tgz", "wc -c </last")).stdout("box") == f"{last_size}\n"


def test_zstd_may_be_padded_as_bsdtar_does_in_a_pipe(simclock):
    packed = subprocess.check_output(["zstd", "-1"], input=tar_of([*busybox_layer(), file("last", "whole")]))
    (simclock.folder / "good.tzst").write_bytes(packed + bytes(700))
    assert simclock.run(scenario_of("good.tzst", "cat /last")).stdout("box") == "whole"


def test_an_image_that_holds_a_clusters_key_is_refused(simclock):
    simclock("keygen", "cluster.key")
    layout = make_layout(simclock, [file("app/cluster.key", simclock.folder / "cluster.key")])
    assert "app/cluster.key: it holds a cluster's key" in refusal(simclock, layout)


def test_a_folder_is_packed_again_when_it_changes(simclock):
    root = unpack(simclock, make_layout(simclock, busybox_layer(), [file("deep/down/word", "one")]))
    assert simclock.run(scenario_of(root, "cat deep/down/word")).stdout("box") == "one"
    (root / "deep/down/word").write_text("two")
    assert simclock.run(scenario_of(root, "cat deep/down/word")).stdout("box") == "two"
