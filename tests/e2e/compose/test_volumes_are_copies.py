"""Docker copies an image's folder into a new volume, so the two share no file."""

import pytest

from support.images import file, hard_link, link
from support.projects import add_image, both_kinds, project, service, words_of


@both_kinds
@pytest.mark.parametrize("volume", ["v:/data", "/data"])
def test_a_write_to_a_volume_misses_the_images_other_names_for_the_file(simclock, vm_kernel, kind, volume):
    links = [hard_link(name, "seed/db") for name in ["data/db", "data/twin"]]
    add_image(simclock, "box", file("seed/db", "old\n"), *links)
    one = service("echo new >/data/db; cat /data/twin /seed/db", volume)
    assert words_of(simclock, project({"s": one}, kind, volumes={"v": None})) == {"s": ["new", "old"]}


@pytest.mark.parametrize("target", ["/etc", "/settings"])
def test_a_volume_on_etc_leaves_the_services_own_name(simclock, target):
    add_image(simclock, "box", file("etc/conf", "given\n"), link("settings", "etc"))
    one = service("cat /etc/conf /etc/hostname", "v:" + target)
    assert words_of(simclock, project({"s": one}, volumes={"v": None})) == {"s": ["given", "s"]}
