"""`verify` fails a folder that says what its records do not."""

import json
import os

SCENARIO = {
    "duration": "9s",
    "guests": {"a": {"run": ["sh", "-c", "echo lost=3; sleep 1; exit 1"]}},
    "events": [{"at": "200ms", "pause": "a", "for": "10ms"}, {"at": "8s", "kill": "a"}],
    "metrics": {"lost": {"match": "lost=([0-9]+)"}},
}


def test_a_changed_claim_fails_the_audit(simclock):
    run = simclock.run(SCENARIO, status=1)
    run.verify()
    summary = run.summary
    for named, claims in {
        "status is": {"status": "completed", "reason": ""},
        "ended is": {"status": "completed", "ended": False},
        "on two hosts": {"copies": 2, "saved_until_ns": 10**9},
        "metrics is": {"ended": False, "metrics": {"lost": 0}},
        "tcp is": {"tcp": {"retransmits": 1, "timeouts": 0}},
        "virtual_seconds is": {"virtual_seconds": 9},
        "events is": {"events": []},
        "missed_events is": {"missed_events": 0},
    }.items():
        (run.dir / "summary.json").write_text(json.dumps(summary | claims))
        assert named in simclock("verify", run.dir, status=1).stdout


def test_a_damaged_copy_of_the_scenario_fails_the_audit_until_it_is_collected(simclock):
    run = simclock.run(SCENARIO, status=1)
    for name in ["scenario.yaml", "replay"]:
        os.truncate(run.dir / "records" / name, 40)
        assert f"{name} is damaged" in simclock("verify", run.dir, status=1).stdout
        simclock("collect", run.dir, status=None)
        run.verify()
