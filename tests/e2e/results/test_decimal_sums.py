"""A sum or a mean is what exact arithmetic gives for the numbers that were printed."""

import json
import random
from fractions import Fraction

from support.printing import shell


def scenario_of(lists):
    script = "; ".join(f"printf '{name}=%s\\n' {' '.join(numbers)}" for name, numbers in lists.items())
    metrics = {f"{how}_{name}": {"match": f"^{name}=(.*)", "reduce": how} for name in lists for how in ("sum", "mean")}
    return {"duration": "1s", "guests": {"g": shell(script)}, "metrics": metrics}


def test_the_summary_has_the_nearest_double_to_each_sum_and_mean(simclock):
    draw = random.Random(1)
    lists = {
        "a": ["0.1", "0.2"],
        "b": ["0.1", "0.2", "0.3"],
        "c": ["0.1", "0.2", "-0.3"],
        "d": ["1e12", "0.1", "-1e12"],
    }
    for index in range(30):
        lists[f"r{index}"] = [
            f"{draw.randint(-9999, 99999)}e{draw.randint(-6, -1)}" for _ in range(draw.randint(1, 20))
        ]
    expected = {}
    for name, numbers in lists.items():
        exact = sum(map(Fraction, numbers))
        expected |= {f"sum_{name}": float(exact), f"mean_{name}": float(exact / len(numbers))}
    run = simclock.run(scenario_of(lists))
    assert run.summary["metrics"] == expected
    run.verify()


def test_a_check_sees_an_exact_mean(simclock):
    checks = {"exact": {"metric": "mean_a", "at_least": 0.2, "at_most": 0.2}}
    assert simclock.run({**scenario_of({"a": ["0.1", "0.2", "0.3"]}), "checks": checks}).summary["verdict"] == "passed"


def test_collect_keeps_the_binary_sum_that_an_earlier_release_showed(simclock):
    run = simclock.run(scenario_of({"a": ["0.1", "0.2"]}))
    earlier = {**run.summary, "metrics": {"sum_a": 0.1 + 0.2, "mean_a": (0.1 + 0.2) / 2}}
    (run.dir / "summary.json").write_text(json.dumps(earlier))
    (run.dir / "records/metrics.json").unlink()
    simclock("collect", run.dir)
    assert (run.summary["metrics"], run.summary["warnings"]) == (earlier["metrics"], [])
    run.verify()
