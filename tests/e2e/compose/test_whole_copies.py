"""A folder that is handed on has all that Docker would show, and no more."""

import tempfile
from pathlib import Path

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


@both_kinds
def test_a_file_arrives_though_the_takers_mount_hides_its_other_name(simclock, kind):
    add_image(simclock, "box")
    services = {"setup": service("cd /app; mkdir m n; echo one >m/a; ln m/a m/b; ln m/a n/a; ln m/a n/b", "v:/app")}
    for hidden in "mn":  # One of these is sent first.
        look = "cd /app; ls -A; cat */*; stat -c %h */*"
        services[hidden] = service(look, "v:/app:ro", f"/app/{hidden}", depends_on={"setup": COMPLETED})
    said = words_of(simclock, project(services, kind, volumes={"v": None}))
    assert said["m"] == said["n"] == ["m", "n", "one", "one", "2", "2"]


@both_kinds
@pytest.mark.parametrize(
    "in_image, brought, said",
    [(True, "bin", "new"), (True, "elsewhere", "old"), (False, "sbin", "new")],
    ids=["before the image's", "not brought", "in the second folder"],
)
def test_a_command_is_sought_on_the_path_once_the_copy_has_arrived(simclock, kind, in_image, brought, said):
    add_image(simclock, "box", *[file("usr/bin/tool", '#!/bin/sh\necho old "$@"; exit 3', 0o755)] * in_image)
    fill = f"mkdir /env/{brought}; cd /env/{brought}; sed s/old/new/ /script >tool; chmod +x tool"
    add_files(simclock, {"script": '#!/bin/sh\necho old "$@"; exit 3'})
    keys = {"environment": {"PATH": "/env/bin:/env/sbin:/usr/bin"}, "depends_on": {"setup": COMPLETED}, "user": "app"}
    services = {
        "setup": service(fill, "v:/env", "./script:/script:ro"),
        "s": service("", "v:/env:ro", command="tool word", **keys),
    }
    run = simclock.run(project(services, kind, volumes={"v": None}), images="images")
    assert run.stdout("s") == f"{said} word\n"
    assert run.warnings == ["s: tool exited with status 3"]


def test_a_copy_on_the_path_comes_before_the_hosts_program(simclock):
    fill = "mkdir bin; printf '#!/bin/sh\\necho copied' >bin/date; chmod +x bin/date"
    guests = {
        "a": {"run": ["sh", "-c", fill]},
        "b": {"mounts": {"/env": {"copy": "a:/home/guest"}}, "env": {"PATH": "/env/bin:/usr/bin"}, "run": "date"},
    }
    assert simclock.run({"duration": "9s", "guests": guests}).stdout("b") == "copied\n"


@both_kinds
@pytest.mark.parametrize("command", ["missing", "tool"])
def test_a_command_that_cannot_start_after_a_copy_fails_the_run(simclock, kind, command):
    add_image(simclock, "box", file("usr/bin/tool", "#!/bin/sh\necho old", 0o755))
    keys = {"environment": {"PATH": "/env/bin:/env/sbin:/usr/bin"}, "depends_on": {"setup": COMPLETED}}
    services = {
        "setup": service("mkdir /env/bin; cd /env/bin; echo '#!/gone/python' >tool; chmod +x tool", "v:/env"),
        "s": service("", "v:/env:ro", command=command, **keys),
    }
    run = simclock.run(project(services, kind, volumes={"v": None}), images="images", status=1)
    assert f"cannot run {command}: No such file" in run.summary["reason"]


def test_a_program_that_guests_cannot_see_is_sent_though_a_copy_is_on_the_path(simclock):
    with tempfile.TemporaryDirectory(dir="/tmp") as hidden:
        Path(hidden, "date").write_text("#!/bin/sh\necho sent")
        Path(hidden, "date").chmod(0o755)
        taker = {"mounts": {"/env": {"copy": "a:/home/guest"}}, "env": {"PATH": f"/env/bin:{hidden}:/usr/bin"}}
        guests = {"a": {"run": "mkdir bin"}, "b": taker | {"run": "date"}}
        assert simclock.run({"duration": "9s", "guests": guests}).stdout("b") == "sent\n"


@both_kinds
def test_a_copied_working_folder_is_searched_after_a_copy_on_the_path(simclock, kind):
    add_image(simclock, "box")
    keys = {"environment": {"PATH": "/env/bin:/bin"}, "working_dir": "/env", "depends_on": {"setup": COMPLETED}}
    services = {
        "setup": service("printf '#!/bin/sh\\necho here' >/env/tool; chmod +x /env/tool", "v:/env"),
        "s": service("", "v:/env:ro", command="tool", **keys),
    }
    assert words_of(simclock, project(services, kind, volumes={"v": None}))["s"] == ["here"]
