"""Guests that tick, and the checks of their results."""

import contextlib

from support.harness import wait_for

TICKER = {"run": ["sh", "-c", "head -c 3M /dev/urandom >noise; while sleep 0.1; do date; done"], "expect": "running"}
TICKERS = {"duration": "4s", "guests": {"a": {"count": 4, **TICKER}}}


@contextlib.contextmanager
def checkpointed(rig, scenario=TICKERS, **options):
    with rig.tool.held_at(2):
        run = rig.start(scenario, checkpoint_every="100ms", **options)
        wait_for(lambda: run.status is not None or any(line["checkpoint_ns"] == 2e9 for line in run.progress), "it")
        assert run.status is None, run.said
        yield run


def check_result(simclock, run, copies=2):
    plain = simclock.run(TICKERS)
    assert run.wait().digest == plain.digest and run.summary["copies"] == copies
    assert run.everything_guests_left() == plain.everything_guests_left()
    run.verify()
