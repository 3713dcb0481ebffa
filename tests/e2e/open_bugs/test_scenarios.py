"""Open bugs of saved states, warm-ups and Compose projects."""

from support.late_faults import EVENTS, LEADING, scenario_with
from support.open_bugs import on_the_way, open_bug
from support.projects import add_image, project, service, words_of


@open_bug("the saving run did not watch for the line")
def test_a_saved_state_serves_a_scenario_that_adds_a_pick(simclock):
    with on_the_way():
        simclock("run", simclock.scenario_file(scenario_with(simclock, [])), until="0.85s", save="state")
        run = simclock.run(scenario_with(simclock, EVENTS["last_printed"]), **{"from": "state"})
    assert "goes on from the saved state" in run.said


@open_bug("routes are prepared for a cued event from the start")
def test_runs_that_differ_in_a_cued_change_of_a_link_share_a_warm_up(simclock):
    event = {"when": LEADING, "delay": "1s..1.2s", "for": "50ms", "link": ["a", "b"], "set": {"down": True}}
    with on_the_way():
        study = simclock.run(scenario_with(simclock, [event]), vary="fault_seed=1..5", cores=4096)
    assert "share their" in study.said


@open_bug("other guests hear of a cued start 100 ms after it")
def test_services_that_a_cue_brings_back_resolve_each_other_at_once(simclock):
    add_image(simclock, "box")
    look = "nc -w1 {} 1 2>&1 </dev/null | grep -q 'bad address' && echo no || echo yes; sleep 100"
    services = {"one": service(look.format("two")), "two": service(look.format("one"))}
    events = [{"when": {"printed": "yes", "by": "one"}, "kill": ["one", "two"], "for": "1s"}]
    with on_the_way():
        said = words_of(simclock, project(services, events=events))
    assert said["one"] == ["yes", "yes"]
