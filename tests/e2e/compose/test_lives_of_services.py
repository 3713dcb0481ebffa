"""How a service starts, ends and starts again, as in Docker."""

import pytest

from support.projects import COMPLETED, add_files, add_image, both_kinds, project, service, words_of

pytestmark = pytest.mark.usefixtures("vm_kernel")
OPTIONAL = {"required": False}
HEALTHY = {"condition": "service_healthy"}


@both_kinds
def test_each_start_finds_tmpfs_and_shared_memory_empty(simclock, kind):
    add_image(simclock, "box")
    add_files(simclock, {"pin": ""})
    script = """
        pwd; stat -c %a /run; find /run /dev/shm -type f | sort; chmod 700 /run; touch lock /dev/shm/lock /run/v/kept
        test -e /ran && sleep 99; touch /ran; exit 1
    """
    one = service(script, "./pin:/run/in/pin", "/run/v", tmpfs="/run", restart="on-failure", working_dir="/run/work")
    said = words_of(simclock, project({"s": one}, kind, [{"at": "5s", "crash": "s", "for": "1s"}]))["s"]
    first = ["/run/work", "1777", "/run/in/pin"]
    assert said == first + [*first, "/run/v/kept"] * 2


@both_kinds
def test_all_of_a_service_ends_with_its_program(simclock, kind):
    add_image(simclock, "box")
    services = {
        "s": service("(sleep 1; echo alive) & echo over", healthcheck={"test": "true", "interval": "2s"}),
        "later": service("echo started", depends_on={"s": HEALTHY}),
    }
    assert words_of(simclock, project(services, kind)) == {"s": ["over"], "later": []}


@both_kinds
def test_a_service_waits_for_an_optional_one_and_starts_though_that_fails(simclock, kind):
    add_image(simclock, "box")
    check = {"healthcheck": {"test": "test -e /up", "interval": "2s"}}
    uptime = "echo $(($(date +%s) % 100))"
    services = {
        "seed": service("sleep 2; touch /v/half; exit 1", "v:/v"),
        "sick": service("sleep 99", **check),
        "sound": service("sleep 3; touch /up; sleep 99", **check),
        "dead": service("sleep 1", **check),
        "a": service("ls /v", "v:/v:ro", depends_on={"seed": COMPLETED | OPTIONAL}),
        "b": service("ls /v", "v:/v:ro", depends_on=["a"]),
        "strict": service("echo started", depends_on={"seed": COMPLETED}),
    } | {f"after-{name}": service(uptime, depends_on={name: HEALTHY | OPTIONAL}) for name in ["sick", "sound", "dead"]}
    said = words_of(simclock, project(services, kind, volumes={"v": None}))
    assert (said["a"], said["b"], said["strict"]) == (["half"], ["half"], [])
    assert said["after-sick"] + said["after-sound"] + said["after-dead"] == ["6", "4", "1"]


def test_a_variable_with_no_value_removes_the_images(simclock):
    add_image(simclock, "box", env=["MODE_OF_BOX=alone", "KEPT=yes", "PATH=/bin"])
    check = {"test": 'test -z "$${MODE_OF_BOX+set}"', "interval": "1s", "retries": 1}
    services = {
        "s": service("echo ${MODE_OF_BOX-unset} $KEPT; sleep 9", environment=["MODE_OF_BOX"], healthcheck=check),
        "later": service("echo started", depends_on={"s": HEALTHY}),
    }
    assert words_of(simclock, project(services)) == {"s": ["unset", "yes"], "later": ["started"]}


def test_an_empty_entrypoint_or_command_leaves_the_images_command(simclock):
    add_image(simclock, "box", entrypoint=["echo", "entry"], cmd=["echo", "own"])
    keys = {"a": {"entrypoint": []}, "b": {"command": []}, "c": {"entrypoint": "echo other", "command": []}}
    said = words_of(simclock, project({name: {"image": "box", **each} for name, each in keys.items()}))
    assert said == {"a": ["own"], "b": ["entry", "echo", "own"], "c": ["other"]}


@both_kinds
def test_a_tmpfs_runs_programs_only_if_it_says_exec(simclock, kind):
    add_image(simclock, "box")
    script = "for at in /a /b /c /d /dev/shm; do echo >$at/x; chmod +x $at/x; $at/x 2>/dev/null; echo $?; done"
    one = service(script, {"type": "tmpfs", "target": "/d"}, tmpfs=["/a", "/b:exec", "/c:exec,noexec"])
    assert words_of(simclock, project({"s": one}, kind))["s"] == ["126", "0", "126", "126", "126"]
