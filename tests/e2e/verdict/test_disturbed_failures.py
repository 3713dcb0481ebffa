"""Whatever befalls a run once it has failed, nothing says that it has passed. PROMISE_SEEDS chooses more draws."""

import contextlib
import json
import os
import random
import signal
from xml.etree import ElementTree

import pytest

from checker.evidence import read_progress
from support.asserting import report, says
from support.harness import wait_for
from support.judging import SEEDS
from support.printing import shell

# What the sound client and the other one do at 1 s, and the check that tells them apart.
FAILURES = {
    "metric": ("echo lost=0", "echo lost=0; printf lost=; printf 1; sleep 1; echo", {"metric": "lost", "at_most": 0}),
    "silence": ("echo lost=0", "sleep 1; echo lost=1", {"metric": "lost", "at_most": 0}),
    "assertion": (says(report(True)), says(report(False), "") + "; sleep 1;" + says(""), {"antithesis": ["a", "b"]}),
    "command": ("echo fresh >history", "echo stale >history; sync", {"command": "sh check"}),
}
CHECK = 'touch begun; until test -e go; do sleep 0.01; done; ! grep -s stale "$1"/guests/*/files/history'
FAULTS = [{"kill": "b"}, {"crash": "b"}, {"signal": "b", "with": "TERM"}, {"pause": "b", "for": "1s"}]
FAULTS += [{"kill": "b", "for": "100ms"}, {"crash": "b", "for": "100ms"}]


class Trial:
    def __init__(self, simclock, shared, failure, is_study, draw):
        self.simclock, self.shared, self.draw = simclock, shared, draw
        self.out = simclock.folder / "out"
        self.results = self.out / "seed-1" if is_study else self.out
        self.flags = {"seeds": "1"} if is_study else {}
        sound, wrong, check = FAILURES[failure]
        second = f"read mood <{shared}/data; sleep 1; if test $mood = sound; then {sound}; else {wrong}; fi; sleep 3"
        scenario = {
            "duration": "20s",
            "guests": {"a": shell(f"sleep 1; {sound}; sleep 5"), "b": shell(second)},
            "events": [{"at": f"{draw.randint(1200, 2500)}ms"} | draw.choice(FAULTS)],
            "metrics": {"lost": {"match": "lost=(.*)", "reduce": draw.choice(["sum", "max", "last"])}},
            "checks": {"safe": check},
        }
        self.scenario = simclock.scenario_file(scenario)
        (simclock.folder / "check").write_text(CHECK)

    def bring_the_bug_in(self):
        self.simclock.run(self.scenario, until="500ms", save="state")
        (self.shared / "data").write_text("wrong\n")
        (self.simclock.folder / "go").touch()
        assert self.simclock.run(self.scenario, status=None, **self.flags, **{"from": "state"}).status != 0
        for name in "go", "begun":
            (self.simclock.folder / name).unlink(missing_ok=True)

    def run_and_strike(self):
        def strike():
            if number := self.draw.choice([signal.SIGINT, signal.SIGTERM, signal.SIGKILL, None]):
                run.process.send_signal(number)

        with self.simclock.held_at(3.5):
            run = self.simclock.start(self.scenario, out=self.out, hosts=3, cores=1, **self.flags)
            wait_for(lambda: any(line["virtual_ns"] >= 3e9 for line in read_progress(self.results)), "the failure")
            if (moment := self.draw.choice(["host", "run", "check"])) == "host":
                os.kill(self.draw.choice(json.loads((self.results / "hosts.json").read_text()))["pid"], signal.SIGKILL)
            elif moment == "run":
                strike()
        wait_for(lambda: run.status is not None or (self.simclock.folder / "begun").exists(), "the end")
        if moment == "check":
            self.damage()
            strike()
        (self.simclock.folder / "go").touch()
        assert run.wait(status=None).status != 0, run.said

    def damage(self):
        pattern = self.draw.choice(["guests/b/files/*", "guests/b/stdout", "records/*.*", "summary.json"])
        for file in self.draw.sample(files := sorted(self.results.glob(pattern)), min(len(files), 1)):
            contents = file.read_bytes()
            file.unlink()
            if spoilt := self.draw.choice(
                [b"", contents[: len(contents) // 2], contents.replace(b'"checks"', b'"cheeks"')]
            ):
                file.write_bytes(spoilt)

    def require_no_pass(self):
        with contextlib.suppress(FileNotFoundError, json.JSONDecodeError):
            assert json.loads((self.results / "summary.json").read_text()).get("verdict") != "passed"
        if (self.out / "junit.xml").exists():
            assert ElementTree.parse(self.out / "junit.xml").findall(".//testcase/*")
            assert ",passed," not in (self.out / "runs.csv").read_text()


@pytest.mark.parametrize("seed", [3 * seed + more for seed in SEEDS for more in range(3)])
@pytest.mark.parametrize("is_study", [False, True])
@pytest.mark.parametrize("failure", FAILURES)
def test_no_disturbance_makes_a_failure_pass(simclock, shared, failure, is_study, seed):
    draw = random.Random(f"{failure} {is_study} {seed}")
    trial = Trial(simclock, shared, failure, is_study, draw)
    trial.bring_the_bug_in()
    trial.run_and_strike()
    for step in [*draw.choices(["damage", "resume", "collect", "report"], k=5), "resume", "collect", "resume"]:
        trial.require_no_pass()
        if step == "damage":
            trial.damage()
        else:
            done = simclock(step, trial.results if step == "collect" else trial.out, status=None)
            assert done.returncode in ((1, 2) if step == "resume" else (0, 1, 2)), done.stdout + done.stderr
    trial.require_no_pass()
