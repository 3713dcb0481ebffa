"""Nobody takes later output for the rest of a line whose writer was killed."""

import subprocess

import pytest

from checker.decisions import last_to_print
from checker.evidence import Evidence
from support.harness import PATIENCE, wait_for
from support.printing import measured, shell

KILL = [{"at": "1s", "kill": "b", "for": "1s"}]
AFTER_A_START = "test -e ran && { echo ' no more'; exec sleep 9; }; touch ran; sync; "
# What guest b runs, and the events.
ENDINGS = {
    "signal": ("{ sh -c 'printf leading; kill -KILL $$'; } 2>&-; sleep 2; echo ' no more'; sleep 9", []),
    "kill": (AFTER_A_START + "printf leading; sleep 9", KILL),
    "kill after the writer's exit": (AFTER_A_START + "/bin/echo -n leading; sleep 9", KILL),
}


@pytest.fixture(params=[(kind, ending) for kind in ("process", "vm") for ending in ENDINGS], ids=" ".join)
def scenario(request, vm_kernel):
    kind, ending = request.param
    script, events = ENDINGS[ending]
    guests = {"a": shell("echo leading; sleep 9", expect="any"), "b": shell(script, kind=kind, expect="any")}
    pick = {"at": "4s", "kill": {"last_printed": "leading", "among": ["a", "b"]}}
    return {"duration": "5s", "guests": guests, "events": [*events, pick]}


def test_last_printed_takes_no_stump_for_the_start_of_a_line(simclock, scenario):
    run = simclock.run(scenario)
    assert run.summary["events"][-1]["guests"] == ["a"]
    evidence = Evidence(run.dir)
    assert evidence.names[last_to_print(evidence, evidence.run["picks"][0])] == "a"
    run.verify()


def test_a_followed_log_keeps_a_stump_apart(simclock, scenario):
    with simclock.held_at(0.5):
        run = simclock.start(scenario)
        wait_for(lambda: run.progress, "the run to begin")
        follower = simclock.spawn(["logs", "--follow", run.dir], stdout=subprocess.PIPE, text=True)
        first = follower.stdout.readline()
    run.wait()
    lines = [line.split(maxsplit=3) for line in [first, *follower.stdout]]
    assert [text.strip() for _, guest, _, text in lines if guest == "b"] == ["leading", "no more"]
    assert follower.wait(PATIENCE) == 0


@pytest.mark.parametrize("kind", ["process", "vm"])
def test_a_line_is_broken_off_as_soon_as_its_writer_is_doomed(simclock, vm_kernel, kind):
    guest = shell("echo v=500; sh -c 'printf v=5; exec sleep 9' & sleep 1; kill $!; echo", kind=kind)
    assert measured(simclock, guest, reduce="min")[0] == 500


@pytest.mark.parametrize("kind", ["process", "vm"])
def test_so_it_is_if_the_signal_dumps_core(simclock, vm_kernel, kind):
    guest = shell("echo v=500; sh -c 'printf v=5; exec sleep 9' & sleep 1; kill -ABRT $!; echo", kind=kind)
    assert measured(simclock, guest, reduce="min")[0] == 500


def test_a_log_that_stops_within_a_line_shows_no_part_of_it(simclock):
    guests = {"a": shell("echo first; printf lat=12; sleep 1; echo 345"), "b": shell("printf last")}
    with simclock.held_at(0.8):
        run = simclock.start({"duration": "3s", "guests": guests})
        wait_for(lambda: run.progress and run.summary["virtual_seconds"] > 0.5, "the first lines")
        followed = simclock("logs", run.dir, "a", follow=True, until="500ms").stdout
    assert followed.split()[3:] == ["first"]
    whole = simclock("logs", run.wait().dir).stdout.splitlines()
    assert simclock("logs", run.dir, until="500ms").stdout.splitlines() == whole[:2]
