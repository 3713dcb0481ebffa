"""The image that runs is the one that was named, as it is now."""

import mmap
import os
import shutil
import subprocess
import tarfile
import tempfile
from pathlib import Path

import pytest

from support.harness import SIMCLOCK
from support.images import busybox_layer, convert, file, make_layout, unpack
from support.layouts import FULL_NAME, OCI, REFERENCE, Layout


def scenario_of(image):
    return {"duration": "5s", "guests": {"s": {"image": str(image), "run": "cat /word"}}}


def project(*images, **keys):
    services = {name: {"image": image, "command": "cat /word", **keys} for name, image in zip("st", images)}
    return {"services": services, "x-simclock": {"duration": "5s"}}


def word_of(simclock, scenario, **flags):
    return simclock.run(scenario, **flags).stdout("s")


def refusal(simclock, scenario, **flags):
    return simclock("check", simclock.scenario_file(scenario), status=2, **flags).stderr


def for_level(descriptor, variant):
    return descriptor | {"platform": {"os": "linux", "architecture": "amd64", "variant": variant}}


def test_a_layout_of_links_is_read_again_when_what_they_lead_to_is_rebuilt(simclock):
    (linked := simclock.folder / "linked").mkdir()
    for name in "oci-layout", "index.json", "blobs":
        (linked / name).symlink_to(f"../built/{name}")
    for word in "one", "two":
        layout = Layout(simclock.folder / "built")
        layout.list(layout.saying(word))
        assert word_of(simclock, scenario_of(linked)) == word


@pytest.mark.parametrize("form", ["folder", "archive"])
def test_a_change_is_seen_though_inodes_sizes_and_times_stay(simclock, form):
    """A store to a page that is already mapped and dirty moves no time. On tmpfs nothing cleans the page."""

    def build(word):
        layout = make_layout(simclock, busybox_layer(), [file("word", word)])
        return unpack(simclock, layout) if form == "folder" else convert(simclock, layout, "docker-archive")

    old, new = build("one"), build("two")
    with tempfile.TemporaryDirectory(dir="/dev/shm") as memory:
        image = Path(shutil.move(old, memory))
        changed, wanted = (image / "word", new / "word") if form == "folder" else (image, new)
        size = max(changed.stat().st_size, wanted.stat().st_size)
        os.truncate(changed, size)
        with changed.open("r+b") as opened, mmap.mmap(opened.fileno(), 0) as mapped:
            mapped[:] = changed.read_bytes()
            assert word_of(simclock, scenario_of(image)) == "one"
            mapped[:] = wanted.read_bytes().ljust(size, b"\0")
            assert word_of(simclock, scenario_of(image)) == "two"


def test_of_two_members_of_an_archive_with_one_name_the_later_counts(simclock):
    layout = Layout(simclock.folder / "built")
    layout.list(layout.saying("sound"))
    largest = max((layout.path / "blobs/sha256").iterdir(), key=os.path.getsize)
    with tarfile.open("updated.tar", "w") as archive:
        archive.add(layout.path / "oci-layout", largest.relative_to(layout.path))
        archive.add(layout.path, ".")
    assert word_of(simclock, scenario_of("updated.tar")) == "sound"


@pytest.mark.parametrize(
    "annotations, right, wrong",
    [
        ({FULL_NAME: "docker.io/shop/api:latest", REFERENCE: "latest"}, "shop/api", ["billing/api", "api", "latest"]),
        ({REFERENCE: "alpine"}, "lab/api:alpine", ["alpine"]),
        ({REFERENCE: "localhost/api:latest"}, "api", ["docker.io/library/api"]),
        ({REFERENCE: "docker.io/library/api:latest"}, "api", ["localhost/api"]),
    ],
)
def test_a_name_matches_only_its_own_image(simclock, annotations, right, wrong):
    layout = Layout(simclock.folder / "images/api")
    layout.list(layout.saying("own") | {"annotations": annotations})
    assert word_of(simclock, project(right), images="images") == "own"
    for name in wrong:
        assert f"there is no image '{name}'" in refusal(simclock, project(name), images="images")


def test_an_image_with_no_name_does_not_stand_for_two(simclock):
    layout = Layout(simclock.folder / "images/api")
    layout.list(layout.saying("own"))
    said = refusal(simclock, project("shop/api", "billing/api"), images="images")
    assert "both 'shop/api:latest' and 'billing/api:latest'" in said


def test_what_is_no_image_is_passed_over(simclock):
    layout = Layout(simclock.folder / "images/app")
    image, kind = layout.saying("plain"), "application/spdx+json"
    bill = layout.manifest(layout.blob(OCI + "empty.v1+json", {}), [layout.blob(kind, {"a": 1})], artifactType=kind)
    signed = layout.blob("application/vnd.dev.cosign.simplesigning.v1+json", {"b": 1})
    blank = layout.blob(OCI + "image.config.v1+json", {"os": "", "rootfs": {"diff_ids": [signed["digest"]]}})
    layout.list(bill, layout.blob("application/xml", b"<a/>"), layout.manifest(blank, [signed]), image)
    assert word_of(simclock, project("app"), images="images") == "plain"
    assert f"it is no image, but has the type {kind}" in refusal(simclock, scenario_of(layout.list(bill)))


def test_a_layer_that_cannot_be_unpacked_is_refused_by_its_type(simclock):
    layout, kind = Layout(simclock.folder / "app"), OCI + "image.layer.v1.tar+gzip+encrypted"
    layout.list(layout.image(pack=lambda tar: os.urandom(999), layer_type=kind))
    assert f"a layer of the type {kind}" in refusal(simclock, scenario_of("app"))


@pytest.mark.parametrize("is_nested", [False, True])
def test_the_whole_platform_chooses_among_builds(simclock, is_nested):
    layout = Layout(simclock.folder / "images/app")
    absent = for_level(layout.inner_index() | {"digest": "sha256:" + "0" * 64}, "v4")
    builds = [absent, for_level(layout.saying("v3"), "v3"), layout.saying("v2", variant="v2"), layout.saying("v1")]
    layout.list(*([layout.inner_index(*builds)] if is_nested else builds))
    assert word_of(simclock, scenario_of(layout.path)) == "v1"
    for level in "v2", "v3":
        assert word_of(simclock, project("app", platform=f"linux/amd64/{level}"), images="images") == level


def test_there_may_be_more_images_than_descriptors(simclock):
    layout = Layout(simclock.folder / "all")
    words = [str(number) for number in range(48)]
    layout.list(*(layout.saying(word) | {"annotations": {REFERENCE: word}} for word in words))
    guests = {f"s{word}": {"image": f"all:{word}", "run": "cat /word"} for word in words}
    scenario = simclock.scenario_file({"duration": "5s", "guests": guests})
    subprocess.run(["prlimit", "--nofile=40:", SIMCLOCK, "check", scenario], check=True)


def test_an_archive_is_not_read_again_for_each_other_image(simclock):
    (simclock.folder / "images").mkdir()
    for name in ("one", "two", "unused"):
        layout = Layout(simclock.folder / name)
        with tarfile.open(simclock.folder / f"images/{name}.tar.gz", "w:gz", compresslevel=1) as archive:
            archive.add(layout.list(layout.saying(name)), ".")

    def opens_of_the_unused(*images):
        check = [SIMCLOCK, "check", simclock.scenario_file(project(*images)), "--images", simclock.folder / "images"]
        done = subprocess.run(["strace", "-e", "trace=openat", *check], capture_output=True, text=True, check=True)
        return done.stderr.count("unused.tar.gz")

    assert opens_of_the_unused("one", "two") == opens_of_the_unused("one") > 0
