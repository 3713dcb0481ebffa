"""A guest that replaces or renames the folders that it was given. A VM shows what Linux does."""

import pytest

from support.images import busybox_layer, make_layout

both_kinds = pytest.mark.parametrize("kind", ["vm", "process"])
KILL = {"at": "2s", "kill": "a", "for": "1s"}


def run_script(simclock, script, *events, **keys):
    guest = {"image": str(make_layout(simclock, busybox_layer())), "workdir": "/srv/app", "expect": "any", **keys}
    guest |= {"run": ["sh", "-ec", script], "cpu": "free"}
    return simclock.run({"duration": "5s", "guests": {"a": guest}, "events": list(events)})


def results_of(run):
    return sorted(str(path.relative_to(run.files("a"))) for path in run.files("a").rglob("*") if path.is_file())


@pytest.mark.parametrize("events", [[], [KILL]], ids=["no fault", "kill"])
@pytest.mark.parametrize(
    "steps",
    [
        "rmdir /srv/app; mv /new /srv/app",
        "mv /srv/app /old; mv /new /srv/app",
        "mv /srv /old; mkdir /srv; mv /new /srv/app",
        "rmdir /srv/app; ln -s /new /srv/app",
    ],
)
def test_the_working_folder_goes_by_its_path(simclock, steps, events):
    script = f"[ -d /done ] && exec cat table; mkdir /done /new; echo rows > /new/table; cd /; {steps}; sync; sleep 9"
    run = run_script(simclock, script, *events)
    assert results_of(run) == ["table"]
    assert run.stdout("a") == "rows\n" * len(events)


@both_kinds
@pytest.mark.parametrize("removal", ["mv /srv/app /old", "rmdir /srv/app"])
def test_a_later_program_starts_in_the_folder_that_has_the_path(simclock, vm_kernel, kind, removal):
    script = f"cd /; {removal}; mkdir /srv/app; echo rows > /srv/app/table; sleep 9"
    later = {"at": "1s", "exec": "a", "command": ["sh", "-c", "tee copy < table"]}
    run = run_script(simclock, script, later, kind=kind)
    assert (run.stdout("a"), results_of(run)) == ("rows\n", ["copy", "table"])


@both_kinds
def test_a_working_folder_that_has_gone_is_made_again(simclock, kind):
    script = "[ -d /done ] && exec touch table; mkdir /done; cd /; rmdir /srv/app; sync; sleep 9"
    assert results_of(run_script(simclock, script, KILL, kind=kind)) == ["table"]


@pytest.mark.parametrize(
    "steps, events, results",
    [
        ("mv seed data", [], ["data/deep/table"]),
        ("mv seed/deep .", [], ["deep/table"]),
        ("mv /srv/app /old; mv /old/seed /srv/app", [], ["deep/table"]),
        ("mv seed data; mv data seed", [], []),
        ("mv seed data", [{"at": "2s", "kill": "a"}], []),
    ],
)
def test_the_results_have_all_of_a_folder_that_was_moved(simclock, steps, events, results):
    (simclock.folder / "seed/deep").mkdir(parents=True)
    (simclock.folder / "seed/deep/table").write_text("rows")
    assert results_of(run_script(simclock, f"{steps}; sleep 9", *events, files=["seed"])) == results


@both_kinds
def test_no_link_leads_out_of_a_mount(simclock, kind):
    script = """[ -d /done ] && exec cat /etc/mounted
        mkdir /done; touch /volume/file
        for name in /etc/mounted /volume/file; do ln $name . 2>&1 | grep -c cross-device; done
        ln /volume/file /volume/other; sync; sleep 9"""
    mounts = {"/etc/mounted": {"text": "kept"}, "/volume": {"volume": "data"}}
    assert run_script(simclock, script, KILL, kind=kind, mounts=mounts).stdout("a").split() == ["1", "1", "kept"]


@pytest.mark.parametrize("steps", ["mv /new /conf", "ln -s /new /conf"])
def test_a_boot_mounts_again_over_what_the_guest_has_put_there(simclock, steps):
    script = f"""[ -d /old ] && exec cat /conf/mounted /conf/own
        mkdir /new; echo own > /new/own; mv /conf /old; {steps}; sync; sleep 9"""
    assert run_script(simclock, script, KILL, mounts={"/conf/mounted": {"text": "kept "}}).stdout("a") == "kept own\n"
