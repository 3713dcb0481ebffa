"""What published images and people's own folders often have."""

import socket

import pytest

from support.images import file, folder, link, tar_of
from support.layouts import Layout
from support.projects import add_files, add_image, both_kinds, project, service, words_of


def test_a_health_check_does_not_run_in_the_images_shell(simclock):
    """Docker does not give a container its image's SHELL."""
    layout = Layout(simclock.folder / "images/box")
    layout.list(layout.image(tar_of([]), config={"Shell": ["env", "OWN=yes", "sh", "-c"]}))
    services = {
        "db": service("sleep 9", healthcheck={"test": 'test -z "$$OWN"', "interval": "1s", "retries": 1}),
        "s": service("echo up", depends_on={"db": {"condition": "service_healthy"}}),
    }
    assert words_of(simclock, project(services))["s"] == ["up"]


def test_either_part_of_a_user_may_be_empty(simclock):
    add_image(simclock, "box")
    users = {"neither": "${NO_UID}:${NO_GID}", "user": "app:", "group": ":logs"}
    services = {name: service("id -u; id -G", user=user) for name, user in users.items()}
    assert words_of(simclock, project(services)) == {
        "neither": ["0", "0"],
        "user": ["70", "71", "80"],
        "group": ["0", "80"],
    }


def test_a_socket_in_a_mounted_folder_is_left_out(simclock, monkeypatch):
    add_image(simclock, "box")
    add_files(simclock, {"app/main": ""})
    monkeypatch.chdir(simclock.folder / "app")  # A socket's path must be short.
    with socket.socket(socket.AF_UNIX) as listener:
        listener.bind("watcher.ipc")
    assert words_of(simclock, project({"s": service("ls /app", "./app:/app")}))["s"] == ["main"]


@both_kinds
@pytest.mark.parametrize("target", ["store/etc", "/current/etc"])
def test_an_images_etc_may_be_a_link(simclock, vm_kernel, kind, target):
    real = [folder("store/etc"), file("store/etc/conf", "mine\n"), file("store/etc/hostname", "builder\n")]
    add_image(simclock, "box", *real, link("current", "store"), link("etc", target))
    services = {"s": service("cat /etc/conf /etc/hostname; echo more >>/etc/conf; cat /store/etc/conf")}
    assert words_of(simclock, project(services, kind))["s"] == ["mine", "s", "mine", "more"]
