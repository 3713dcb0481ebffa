"""Programs that are named through links, or by long names."""

import shutil

import pytest

from support.harness import wait_for
from support.open_bugs import on_the_way
from support.small_scenarios import SHADOW


@pytest.mark.parametrize("target", ["echo", "true"])
def test_a_link_that_is_turned_before_its_program_starts_runs_no_other(simclock, shared, target):
    for name in "echo", "true":
        shutil.copy(f"/bin/{name}", shared)
    link = shared / "link"
    link.symlink_to("echo")
    processes = [
        {"command": ["sh", "-c", "while sleep 0.1; do :; done"], "expect": "running"},
        {"command": f"{link} sound", "start": "2s"},
    ]
    with on_the_way(), simclock.held_at(1):
        run = simclock.start({"duration": "3s", "guests": {"a": {"run": processes}}}, hosts=2)
        wait_for(lambda: any(line["virtual_ns"] > 0 for line in run.progress), "the clock to start")
        link.unlink()
        link.symlink_to(target)
    run.wait(status=None)
    assert run.stdout("a") == "sound\n" or (run.status == 1 and str(shared) in run.summary["reason"]), run.said


@pytest.mark.parametrize("length", [243, 244])
def test_a_shadow_program_with_a_long_name_is_laid_out_or_refused(simclock, shared, length):
    program = shutil.copy("/bin/echo", shared / ("p" * length))
    run = simclock.run(SHADOW.replace("/bin/echo", str(program)), status=None)
    assert run.status in (0, 2), run.said
