"""Scenarios whose guests print."""


def measured(simclock, guest, pattern="v=([0-9]+)", reduce="max", **more):
    metrics = {"v": {"match": pattern, "reduce": reduce}}
    run = simclock.run({"duration": "3s", "end_early": False, "guests": {"g": guest}, "metrics": metrics, **more})
    return run.summary["metrics"]["v"], " ".join(run.warnings)


def shell(script, **more):
    return {"run": ["sh", "-c", script], **more}
