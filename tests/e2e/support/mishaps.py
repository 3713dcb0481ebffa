"""Runs for mishaps to strike."""


from support.harness import wait_for

TICKERS = {"a": {"count": 3, "run": ["sh", "-c", "while sleep 0.1; do date; done"], "expect": "running"}}
SHORT = {"duration": "3s", "guests": TICKERS}
ENDLESS = {"duration": "1000h", "guests": TICKERS}


def saved(run):
    wait_for(lambda: run.status is not None or any(line["saved_until_ns"] > 0 for line in run.progress), "saving")
    assert run.status is None, run.said
    return run


def killed(run):
    run.process.kill()
    return run.wait(status=None)
