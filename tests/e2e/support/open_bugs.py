"""For tests that are expected to fail, and must fail for the stated reason alone."""

import contextlib
import subprocess

import pytest


def open_bug(reason, **keys):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason, **keys)


def beside_linux(reason):
    """Runs a test in a VM, which shows that it asks the right thing, and as an open bug of a process guest."""
    return pytest.mark.parametrize("kind", ["vm", pytest.param("process", marks=open_bug(reason))])


@contextlib.contextmanager
def on_the_way():
    """An assertion that fails in here is not taken for the expected failure."""
    try:
        yield
    except AssertionError as error:
        pytest.fail(str(error))


@on_the_way()
def output_of(simclock, guest, **scenario):
    return simclock.run({"duration": "60s", "guests": {"a": guest}, **scenario}).stdout("a").strip()


@on_the_way()
def check_natively(command, answer):
    """For what a VM cannot show."""
    assert subprocess.check_output(command, text=True).strip() == answer, "Linux answers otherwise"
