"""A folder that is handed on has all that Docker would show, and no more."""

import pytest

from support.images import file
from support.projects import COMPLETED, add_files, add_image, both_kinds, project, service, words_of

pytestmark = pytest.mark.usefixtures("vm_kernel")


@both_kinds
@pytest.mark.parametrize("source, mode", [("./app", "rw"), ("./app", "ro"), ("v", "rw"), ("v", "ro")])
def test_what_the_givers_mounts_covered_is_still_there(simclock, kind, source, mode):
    first = {"app/conf": "real\n", "app/vendor/lib": "lib\n", "app/old/gone": "", "app/kept": "old\n"}
    add_image(simclock, "box", *(file(name, text) for name, text in first.items()))
    add_files(simclock, first | {"own.conf": "own\n"})
    work = "cd /app; rm -r old; echo new >kept; printf '#!/bin/sh\\ncd /app; ls; cat conf vendor/lib kept' >tool; chmod +x tool"
    services = {
        "setup": service(work, f"{source}:/app", "./own.conf:/app/conf:ro", "/app/vendor"),
        "s": service(
            "", f"{source}:/app:{mode}", command="/app/tool", working_dir="/app/out", depends_on={"setup": COMPLETED}
        ),
    }
    said = words_of(simclock, project(services, kind, volumes={"v": None}))["s"]
    assert said == ["conf", "kept", "out", "tool", "vendor", "real", "lib", "new"]


def test_a_copy_that_begins_again_keeps_nothing_of_its_first_try(simclock):
    fill = (
        "cd /opt/v; if test -e first; then rm first; touch second; else head -c 3000000 /dev/urandom >first; sync; fi"
    )
    (simclock.folder / "own").touch()
    guests = {
        "a": {
            "user": "root",
            "mounts": {"/opt/v": {"empty": True}},
            "run": ["sh", "-c", fill],
            "access": {"bandwidth": "10Mbps"},
        },
        "b": {
            "mounts": {"/home/guest": {"empty": True, "copy": "a:/opt/v"}},
            "files": ["own"],
            "run": "ls",
        },
    }
    run = simclock.run({"duration": "60s", "guests": guests, "events": [{"at": "1500ms", "kill": "a", "for": "1s"}]})
    assert run.stdout("b").split() == ["own", "second"]
