"""What each mount begins with, and which mounts are one, as in Docker."""

import pytest

from support.images import file, folder, hard_link, link
from support.projects import COMPLETED, add_files, add_image, both_kinds, project, service, words_of

pytestmark = pytest.mark.usefixtures("vm_kernel")
VOLUMES = {"volumes": {"v": None}}


@both_kinds
def test_a_volume_inside_another_mount_begins_as_the_images_folder(simclock, kind):
    tool = file("app/modules/tool", "#!/bin/sh\necho image; cat data/* own/*; ls new; stat -c %u data", 0o755)
    shipped = [folder("app/data", owner=(70, 71)), file("app/data/a", "image\n"), file("app/own/a", "image\n")]
    add_image(simclock, "box", tool, *shipped, volume="/app/own", workingdir="/app")
    add_files(simclock, dict.fromkeys(["src/modules/tool", "src/data/b", "src/own/a", "src/new/a"], "host\n"))
    one = service("", "./src:/app", "v:/app/data", "/app/modules", "/app/new", command="modules/tool")
    assert words_of(simclock, project({"s": one}, kind, **VOLUMES))["s"] == ["image"] * 3 + ["70"]


@both_kinds
def test_read_only_spares_an_images_volume(simclock, kind):
    add_image(simclock, "box", file("data/old"), volume=["/data/", "/made", "/sys/fs/cgroup"])
    one = service("touch /data/new /made/new /new; ls /data/* /made/* /new", read_only=True)
    assert words_of(simclock, project({"s": one}, kind))["s"] == ["/data/new", "/data/old", "/made/new"]


@both_kinds
def test_a_volume_has_its_first_files_before_any_service_starts(simclock, kind):
    add_image(simclock, "box", file("mine", "other\n"), hard_link("twin", "mine"))
    add_image(simclock, "app", file("static/page", "page\n"), hard_link("static/twin", "static/page"))
    services = {
        "app": service("true", "v:/static:ro", image="app"),
        "web": service("cat /mine /www/*", "v:/www:ro"),
        "bare": service("cat /static/page", "v:/static:ro,nocopy", image="app"),
        "setup": service("chown app /data/page; rm /data/twin", "w:/data"),
        "db": service("stat -c %n:%u /static/*", "w:/static", image="app", depends_on={"setup": COMPLETED}),
    }
    said = words_of(simclock, project(services, kind, volumes={"v": None, "w": None}))
    assert (said["web"], said["bare"], said["db"]) == (["other", "page", "page"], ["page"], ["/static/page:70"])


TWICE = """
    test -e /data/kept && { cat /app/data/kept /data/kept /conf; ls /data; exit; }
    echo new >/data/f; cat /app/data/f; mkdir /app/data/d; echo deep >/app/data/d/g; cat /data/d/g /etc/view/d/g
    cd /etc/view/d; ls /data >/dev/null; touch no || echo refused; ls /data >/dev/null; env pwd; ls ../../passwd
    cd /data/d; ls /etc/view >/dev/null; touch yes && mv yes ../moved; ls /app/data/moved; find /data -name g
    exec 3</etc/view/f; ls /data >/dev/null; readlink /proc/self/fd/3
    echo edit >/app/conf; cat /conf; echo no >/conf || echo refused; echo other >/app/new; mv /app/new /app/conf; cat /conf
    touch /one/v; ls /two; touch /fresh/made; ls /app/absent; rm -r /data/*; rmdir /data || echo busy
    echo synced >/data/kept; sync; touch /app/data/lost; sleep 9
"""
TWICE_SAYS = """
    new deep deep refused /etc/view/d ../../passwd /app/data/moved /data/d/g /etc/view/f edit refused edit v made busy
    synced synced other kept
"""


def bound_twice(simclock, kind):
    add_image(simclock, "box")
    add_files(simclock, {"src/data/f": "old\n", "src/conf": "old\n"})
    folders = ["./src/data:/data", "./src:/app", "./src/data:/etc/view:ro", "./src/absent:/fresh"]
    one = service(TWICE, *folders, "./src/conf:/conf:ro", "v:/one", "v:/two")
    return project({"s": one}, kind, [{"at": "4s", "kill": "s", "for": "1s"}], **VOLUMES)


@both_kinds
def test_what_a_service_mounts_twice_is_one_thing(simclock, kind):
    """A VM has Linux's own bind mounts."""
    run = simclock.run(bound_twice(simclock, kind), images="images")
    assert run.stdout("s").split() == TWICE_SAYS.split()
    for place in "src/data", "data":
        assert (run.files("s") / f"simclock-volume.{place}/kept").read_text() == "synced\n"


def test_such_a_project_runs_alike_from_its_saved_scenario_and_through_a_crash(simclock):
    run = simclock.run(scenario := bound_twice(simclock, "process"), images="images")
    assert run.stdout("s").split() == TWICE_SAYS.split()
    assert simclock.run(run.dir / "records/scenario.yaml").digest == run.digest
    simclock.check_crash_changes_nothing(scenario, run, images="images")


def test_two_places_that_cannot_be_one_are_refused_if_either_is_written(simclock):
    add_image(simclock, "box")
    add_files(simclock, {"src/f": "old\n", "src/modules/m": ""})

    def scenario(first, second):
        mounts = f"./src:/app:{first}", "/app/modules", f"./src:/again:{second}"
        return project({"s": service("cat /app/f /again/f; ls /again/modules; ls /app/modules", *mounts)})

    for modes in ("rw", "rw"), ("rw", "ro"), ("ro", "rw"):
        said = simclock("check", simclock.scenario_file(scenario(*modes)), images="images", status=2).stderr
        assert "/app and /again are one folder, but a further mount lies in one of them" in said
    assert words_of(simclock, scenario("ro", "ro"))["s"] == ["old", "old", "m"]


@both_kinds
def test_a_mounts_path_follows_the_links_that_the_service_sees(simclock, kind):
    links = [link("etc/conf", "real"), link("log", "/dev/stdout"), link("app/hidden", "/etc")]
    add_image(simclock, "box", file("etc/real", "image\n"), *links)
    add_files(simclock, {"conf": "bound\n", "src/release/kept": ""})
    (simclock.folder / "src/current").symlink_to("release")
    mounts = ["./conf:/etc/conf:ro", "./conf:/log:ro", "./src:/app", "/app/current/tmp", "/app/hidden"]
    one = service("cat /etc/real /log; readlink /etc/conf; ls /app/current/; ls /app", *mounts)
    said = words_of(simclock, project({"s": one}, kind))["s"]
    assert said == ["bound", "bound", "real", "kept", "tmp", "current", "hidden", "release"]


def test_configs_and_shared_memory_have_dockers_defaults(simclock):
    add_image(simclock, "box")
    one = service("stat -c %a /motto; stat -fc %b /dev/shm", configs=["motto"])
    assert words_of(simclock, project({"s": one}, configs={"motto": {"content": "hi"}}))["s"] == ["444", "16384"]


def test_volumes_are_one_only_if_docker_gives_them_one_name(simclock):
    add_image(simclock, "box")
    reader = service("ls /w/* /x/*", "w:/w", "x:/x", depends_on={"a": COMPLETED})
    volumes = {"v": None, "w": {"name": "v"}, "x": {"name": "shop_v"}}
    scenario = project({"a": service("touch /v/f", "v:/v"), "b": reader}, name="shop", volumes=volumes)
    assert words_of(simclock, scenario)["b"] == ["/x/f"]
