"""Small Compose projects, whose services run scripts in images of busybox."""

import pytest

from support.images import busybox_layer, make_layout

both_kinds = pytest.mark.parametrize("kind", ["process", "vm"])
COMPLETED = {"condition": "service_completed_successfully"}


def add_image(simclock, name, *members, **config):
    (simclock.folder / "images").mkdir(exist_ok=True)
    make_layout(simclock, busybox_layer(), members, into=simclock.folder / "images" / name, **config)


def add_files(simclock, files):
    for name, text in files.items():
        (simclock.folder / name).parent.mkdir(parents=True, exist_ok=True)
        (simclock.folder / name).write_text(text)


def service(script, *volumes, image="box", **keys):
    return {"image": image, "command": ["sh", "-c", script.replace("$", "$$")], "volumes": list(volumes), **keys}


def project(services, kind="process", events=(), **keys):
    guests = {name: {"kind": kind} for name in services}
    return {"services": services, "x-simclock": {"duration": "30s", "guests": guests, "events": list(events)}, **keys}


def words_of(simclock, scenario):
    """What each service prints."""
    run = simclock.run(scenario, images="images")
    return {path.name: run.stdout(path.name).split() for path in (run.dir / "guests").iterdir()}
