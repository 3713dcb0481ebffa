"""Runs that are hurt after a checkpoint."""


from support.harness import SCENARIOS, wait_for
from support.small_programs import address_in_worker, compile_c

BUSY = SCENARIOS / "busy.yaml"
OFTEN = dict(checkpoint_every="100ms")


def until(run, condition):
    wait_for(lambda: run.status is not None or any(map(condition, run.progress[-1:])), "the run to get further")
    assert run.status is None, run.said
    return run


def checkpointed(run):
    return until(run, lambda line: line["checkpoint_ns"] > 0 and line["saved_until_ns"] > 0)


def run_to(run, gate, seconds):
    """And until that instant is saved, with a checkpoint."""
    gate.move_to(seconds * 10**9)
    return until(run, lambda line: line["checkpoint_ns"] == line["saved_until_ns"] == gate.nanoseconds)


# It loads the id of its worker's process from the worker's own data, so it prints another number in each epoch.
UNREPEATABLE = r"""
#include <stdio.h>
#include <unistd.h>
int main(void) {
  const int worker = *(volatile int*)ADDRESS;
  while (sleep(1) == 0) dprintf(1, "%d\n", worker);
}
"""


def unrepeatable(simclock):
    address = address_in_worker("simclock::machine::spawning::(anonymous namespace)::worker")
    return {"run": compile_c(simclock, UNREPEATABLE, f"-DADDRESS={address}"), "cpu": "free"}
