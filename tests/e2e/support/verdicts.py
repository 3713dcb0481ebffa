"""Scenarios with one check, and what comes of it."""

SERVER = {"run": "sleep 99", "expect": "running"}


def checked(guests, *events, check=None, **metric):
    """Unless told otherwise, the check `safe` allows no line that says "stale"."""
    return {
        "duration": "9s",
        "end_early": False,
        "guests": guests,
        "events": list(events),
        "metrics": {"bad": {"match": "stale", "reduce": "count"} | metric},
        "checks": {"safe": check or {"metric": "bad", "at_most": 0}},
    }


def outcome_of(check):
    return "passed" if check["passed"] else "inconclusive" if check.get("inconclusive") else "failed"


def findings(simclock, scenario, **flags):
    """Each check's outcome and detail, such as "failed: bad is 1, and must be at most 0". The run must complete."""
    run = simclock.run(scenario, status=None, **flags)
    assert run.status in (0, 1) and run.summary["status"] == "completed", run.said
    checks = run.summary["checks"]
    gravest = min(map(outcome_of, checks.values()), key=["failed", "inconclusive", "passed"].index)
    assert (run.summary["verdict"], run.status) == (gravest, int(gravest != "passed")), run.said
    return {name: f"{outcome_of(check)}: {check['detail']}" for name, check in checks.items()}


def finding(simclock, scenario, **flags):
    return findings(simclock, scenario, **flags)["safe"]
