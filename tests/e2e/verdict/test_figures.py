"""A check of a metric passes only on a figure that hides nothing, and fails only on one that is past mending."""

import pytest

from support.printing import shell
from support.projects import both_kinds
from support.verdicts import checked, finding

AT_MOST, AT_LEAST = {"at_most": 5}, {"at_least": 5}


def figures(guests, *events, bounds=AT_MOST, match="n=(\\S*)", reduce="sum"):
    return checked(guests, *events, check={"metric": "bad"} | bounds, match=match, reduce=reduce)


@pytest.mark.parametrize(
    "reduce, numbers, bounds, outcome",
    [
        ("max", "7", AT_MOST, "failed"),
        ("max", "3", AT_LEAST, "inconclusive"),
        ("max", "3", AT_MOST, "inconclusive"),
        ("min", "3", AT_LEAST, "failed"),
        ("min", "7", AT_MOST, "inconclusive"),
        ("sum", "3 4", AT_MOST, "failed"),
        ("sum", "-3 9", AT_MOST, "inconclusive"),
        ("sum", "3", AT_LEAST, "inconclusive"),
        ("sum", "", AT_MOST, "inconclusive"),
        ("count", "1 1 1 1 1 1", AT_MOST, "failed"),
        ("count", "1", AT_LEAST, "inconclusive"),
        ("first", "7", AT_MOST, "failed"),
        ("last", "1 2 3", AT_LEAST, "inconclusive"),
        ("mean", "7", AT_MOST, "inconclusive"),
        ("p99", "7", AT_MOST, "inconclusive"),
    ],
    ids=str,
)
def test_a_client_that_was_cut_short_fails_only_what_no_further_line_could_mend(
    simclock, reduce, numbers, bounds, outcome
):
    guests = {"c": shell(f"for n in {numbers}; do echo n=$n; done; sleep 2")}
    scenario = figures(guests, {"at": "1s", "kill": "c"}, bounds=bounds, reduce=reduce)
    assert finding(simclock, scenario).startswith(outcome)


def test_a_finished_clients_last_figure_fails_although_another_is_unheard(simclock):
    guests = {"a": shell("echo n=7"), "c": shell("sleep 2")}
    assert finding(simclock, figures(guests, {"at": "1s", "kill": "c"}, reduce="last")).startswith("failed")


def in_turn(first, second):
    return ["sh", "-c", f"echo n={first}"], ["sh", "-c", f"sleep 1; echo n={second}"]


def twice(first, second):
    return f"test -e again && exec echo n={second}; touch again; echo n={first}; exit 1"


SAMPLES = {"at": "1s", "every": "1s", "count": 2, "exec": "c", "expect": "any"}
# Who prints two figures: the guests, the events, and the outcome if the hidden one is out of bounds.
PAIRS = {
    "guests": (lambda *two: ({name: {"run": run} for name, run in zip("ac", in_turn(*two))},), "failed"),
    "processes": (lambda *two: ({"c": {"run": list(in_turn(*two))}},), "failed"),
    "lines": (lambda *two: ({"c": shell("echo n=%s; echo n=%s" % two)},), "inconclusive"),
    "children": (
        lambda *two: ({"c": shell("/bin/echo n=%s & (sleep 1; /bin/echo n=%s) & wait" % two)},),
        "inconclusive",
    ),
    "lives": (lambda *two: ({"c": shell(twice(*two), restart="on-failure", done="n=")},), "inconclusive"),
    "samples": (lambda *two: ({"c": shell("true")}, SAMPLES | {"command": ["sh", "-c", twice(*two)]}), "inconclusive"),
}


@pytest.mark.parametrize("reduce", ["first", "last"])
@pytest.mark.parametrize("pair", PAIRS)
def test_one_figure_does_not_hide_another(simclock, reduce, pair):
    make, outcome = PAIRS[pair]
    for hidden, expected in (7, outcome), (3, "passed"):
        two = (hidden, 0) if reduce == "last" else (0, hidden)
        assert finding(simclock, figures(*make(*two), reduce=reduce)).startswith(expected)


@pytest.mark.parametrize("reduce", ["first", "max", "sum", "last"])
@pytest.mark.parametrize("line", ["n=0 n=0 n={}", "n=0\\rn=0\\rn={}\\r\\n"])
def test_a_later_number_in_a_line_is_held_to_the_bounds(simclock, reduce, line):
    def found(figure, match="n=([0-9]+)"):
        return finding(simclock, figures({"c": shell(f"printf '{line.format(figure)}'")}, match=match, reduce=reduce))

    assert found(7).startswith("inconclusive" if reduce == "first" else "failed: bad, with the later matches")
    assert found(3) == found(7, "^n=([0-9]+)") == "passed: bad is 0"


@pytest.mark.parametrize("match", ["n=([0-9]*)", "n=([0-9]+)?", "([0-9]*)"])
def test_an_empty_match_does_not_hide_those_after_it(simclock, match):
    for figure, outcome in (7, "failed"), (3, "passed"):
        guests = {"c": shell(f"echo {'0' if match[0] == '(' else 'n=0'} n= n={figure}")}
        assert finding(simclock, figures(guests, match=match, reduce="sum")).startswith(outcome)


@pytest.mark.parametrize("reduce, later", [("last", "7"), ("max", "1,250")])
def test_no_other_line_hides_a_later_match(simclock, reduce, later):
    guests = {"a": shell(f"echo n=0 n={later}"), "b": shell("sleep 1; echo n=0")}
    assert finding(simclock, figures(guests, reduce=reduce)).startswith("inconclusive")


@pytest.mark.parametrize(
    "script, match, words",
    [
        ("echo n=", "n=(.*)", "failed: the metric bad has no figure"),
        ("echo n=", "n=([0-9]+)?", "failed: the metric bad has no figure"),
        ("printf n=7; sleep 99", "n=(.*)", "inconclusive: the metric bad leaves out a line"),
        ("printf n=; (sleep 1; echo 7) & wait", "n=([0-9]+)", "failed"),
        ("(sleep 1; echo 7) & printf n=; wait", "n=([0-9]+)", "inconclusive: the metric bad leaves out a line"),
    ],
)
def test_a_line_that_gives_no_sure_number_does_not_pass(simclock, script, match, words):
    guests = {"c": shell("echo n=0"), "helper": shell(script, expect="any")}
    assert finding(simclock, figures(guests, match=match)).startswith(words)


@pytest.mark.parametrize("match", ["n=([0-9]+)$", "n=([0-9]+)\\r"])
def test_a_line_may_end_in_crlf(simclock, match):
    audit = {"when": {"printed": "^n=7$", "by": "c"}, "exec": "c", "command": "printf 'n=1\\r\\n'"}
    guests = {"c": shell("printf 'n=0\\nn=7\\r\\n'; sleep 1")}
    assert finding(simclock, figures(guests, audit, match=match)).startswith("failed: bad is 8")


def test_a_check_of_no_guests_fails(simclock):
    scenario = checked({"db": shell("true"), "c": shell("true", count=0)}, **{"from": "c"})
    assert finding(simclock, scenario) == "failed: the metric bad has no guest to read"


@both_kinds
def test_a_number_that_the_end_cuts_from_a_child_is_left_out(simclock, vm_kernel, kind):
    scenario = {
        "duration": "9s",
        "guests": {"c": shell("(printf lost=1; sleep 3; echo 2) & sleep 1", kind=kind)},
        "metrics": {"lost": {"match": "lost=([0-9]+)"}},
    }
    assert simclock.run(scenario).summary["metrics"] == {"lost": None}
    assert simclock.run(scenario | {"end_early": False}).summary["metrics"] == {"lost": 12}
