"""A piece of work costs the same whatever came before it, and whatever runs beside it."""

import random

import pytest
from pytest import approx

from support.harness import PROGRAMS
from support.small_programs import compile_c

PIECES = ["compute", "walk", "fill", "fill-in-parts"]


@pytest.fixture
def timings(simclock):
    program = compile_c(simclock, (PROGRAMS / "mixed_work.c").read_text())

    def run(**orders):
        guests = {name: {"run": [program, *order], "cpu": {"cores": 2}} for name, order in orders.items()}
        done = simclock.run({"duration": "60s", "guests": guests})
        lines = {name: map(str.split, done.stdout(name).splitlines()) for name in orders}
        return {name: [(piece, float(took)) for piece, took in lines[name]] for name in orders}

    return run


@pytest.mark.parametrize("seed", range(4))
def test_work_costs_the_same_in_any_order_and_beside_any_other(timings, seed):
    chance = random.Random(seed)
    order = [*PIECES, *PIECES, "sleep", "sleep"]
    chance.shuffle(order)
    beside = ["&" + ("walk" if seed % 2 else "compute"), "sleep", *(piece for piece in order if piece != "walk")]
    seen = timings(alone=[piece for piece in PIECES for _ in range(2)], shuffled=order, beside=beside)
    usual = dict(seen["alone"])
    assert len(seen["shuffled"]) == 8 and len(seen["beside"]) == 6
    for piece, took in seen["shuffled"] + seen["beside"]:
        assert took == approx(usual[piece], rel=0.3, abs=1), seen


def test_misses_between_short_computations_are_charged(timings):
    mixtures = {f"spells{count}": [str(count)] * 3 for count in (100, 2000, 20000)}
    seen = timings(apart=["compute"] * 20 + ["walk"], **mixtures)
    totals = {name: sum(took for _, took in lines) for name, lines in seen.items()}
    for name in mixtures:
        assert 1 / 1.7 < totals[name] / 3 / totals["apart"] < 1.7, seen


def test_a_short_loop_has_one_price_for_any_seed_and_environment(simclock):
    # The loop allocates nothing, since what that takes depends on the state of Python's pools.
    script = """
import errno, itertools, json, os, socket, sys, time
for _ in range(3):
    time.sleep(1)
    began = time.monotonic()
    sum(itertools.repeat(1, 700_000))
    print(time.monotonic() - began)
"""
    guests = {f"g{n}": {"env": {"PAD": "x" * 7 * n}, "run": ["/usr/bin/python3", "-c", script]} for n in range(12)}
    run = simclock.run({"duration": "9s", "guests": guests})
    prices = [float(word) for name in guests for word in run.stdout(name).split()]
    assert len(prices) == 36 and max(prices) < 1.2 * min(prices), prices
