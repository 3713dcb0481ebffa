"""An inconclusive verdict is told as such everywhere, and is taken neither for a pass nor for the bug."""

import json
import shutil
from xml.etree import ElementTree

import pytest
import yaml

from support.printing import shell
from support.releases import RELEASED
from support.tables import rows_of
from support.verdicts import checked, finding

KILL = {"at": "1s", "kill": "c"}
# With seed 1 the kill cuts the client short, with 2 it passes, and with 3 it complains.
BY_SEED = checked({"c": shell("case {{seed}} in 1) sleep 2;; 3) echo stale;; esac")}, KILL)


def test_every_command_tells_it(simclock):
    run = simclock.run(BY_SEED, seed=1, status=1)
    for said in run.said, simclock("status", run.dir).stdout, simclock("resume", run.dir, status=1).stdout:
        assert "Verdict: inconclusive\n  safe INCONCLUSIVE: sh on c was cut short" in said
    simclock("collect", run.dir)
    assert run.summary["verdict"] == "inconclusive"
    run.verify()
    assert "inconclusive" in simclock("shrink", run.dir, out="small.yaml", status=2).stderr


@pytest.mark.parametrize("seed, outcome", [(1, "passed"), (1, "failed"), (3, "inconclusive")])
@pytest.mark.parametrize("edits_verdict", [False, True])
def test_verify_notices_another_outcome(simclock, seed, outcome, edits_verdict):
    run = simclock.run(BY_SEED, seed=seed, status=1)
    summary = run.summary | ({"verdict": outcome} if edits_verdict else {})
    summary["checks"]["safe"] |= {"passed": outcome == "passed", "inconclusive": outcome == "inconclusive"}
    (run.dir / "summary.json").write_text(json.dumps(summary))
    assert "the verdict is" in simclock("verify", run.dir, status=1).stdout


def test_a_study_goes_on_past_it_and_lists_it_apart(simclock):
    study = simclock.run(BY_SEED, seeds="1..2", cores=4096, stop_on_failure=True, status=1)
    assert "safe was inconclusive in 1 of 2 runs" in study.said and "shrink" not in study.said
    assert "Verdict: inconclusive" in study.said and "Verdict: inconclusive" in simclock("status", study.dir).stdout
    simclock.start_resume(study.dir).wait(status=1)


def test_a_failure_comes_before_it(simclock):
    study = simclock.run(BY_SEED, seeds="1..4", cores=4096, stop_on_failure=True, status=1)
    assert "Verdict: failed" in study.said and f"shrink {study.dir}/seed-3" in study.said
    assert [(row["seed"], row["verdict"], row["failed_checks"]) for row in rows_of(study)] == [
        ("3", "failed", "safe"),
        ("1", "inconclusive", ""),
        ("2", "passed", ""),
    ]
    suite = ElementTree.parse(study.dir / "junit.xml").find("testsuite[@name='safe']")
    assert [suite.get(count) for count in ("tests", "failures", "errors", "skipped")] == ["4", "1", "1", "1"]
    assert "`done: PATTERN`" in suite.find("testcase[@name='seed 1']/error").get("message")


def test_shrink_does_not_trade_the_failure_for_it(simclock):
    # Without the `start`, the client never gives its figure.
    client = shell("test -e ran && exec echo n=7; touch ran; sync; sleep 2; echo n=0", done="n=")
    events = [KILL, {"at": "2s", "start": "c"}, {"at": "5s", "pause": "c", "for": "1s"}]
    scenario = checked({"c": client}, *events, match="n=(.*)", reduce="max")
    simclock("shrink", simclock.run(scenario, status=1).dir, out="small.yaml", cores=8)
    assert len(yaml.safe_load((simclock.folder / "small.yaml").read_text())["events"]) == 2
    assert finding(simclock, simclock.folder / "small.yaml").startswith("failed: bad is 7")


def test_a_run_from_a_state_may_add_the_declaration(simclock):
    def scenario(**keys):
        return checked({"c": shell("echo over; sleep 5", **keys)}, KILL | {"at": "3s"})

    simclock.run({key: scenario()[key] for key in ("duration", "end_early", "guests")}, until="2s", save="state")
    assert finding(simclock, scenario(), **{"from": "state"}).startswith("inconclusive")
    run = simclock.run(scenario(done="over"), **{"from": "state"})
    assert "goes on from the saved state" in run.said and run.digest == simclock.run(scenario(done="over")).digest


def test_a_hosts_crash_changes_no_finding(simclock):
    guests = {"c": shell("sleep {{3 * index}}; echo over; sleep 9", count=3, done="over")}
    scenario = checked(guests, {"at": "5s", "kill": "c"})
    scenario["checks"]["early"] = {"command": "true", "from": ["c0", "c1"]}
    plain = simclock.run(scenario, status=1)
    assert plain.summary["verdict"] == "inconclusive" and plain.summary["checks"]["early"]["passed"]
    assert simclock.check_crash_changes_nothing(scenario, plain, status=1).summary["checks"] == plain.summary["checks"]


@pytest.mark.parametrize("sample", ["format-1-agents-8/judged", "format-1-agents-9/silent"])
def test_an_earlier_releases_pass_stands_and_is_judged_anew_only_with_a_warning(simclock, tmp_path, sample):
    def summary_in(folder):
        simclock("verify", folder)
        return json.loads((folder / "summary.json").read_text())

    folder, new = shutil.copytree(RELEASED / sample, tmp_path / "old"), tmp_path / "new"
    before = summary_in(folder)
    shutil.copytree(folder / "agents", new / "agents")
    simclock("collect", folder)
    assert [summary_in(folder)[key] for key in ("verdict", "checks", "warnings")] == [
        "passed",
        before["checks"],
        before["warnings"],
    ]
    simclock("collect", new, run=before["run"])
    assert summary_in(new)["verdict"] == "inconclusive" and "by today's rule" in " ".join(summary_in(new)["warnings"])
