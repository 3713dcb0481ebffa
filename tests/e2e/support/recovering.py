"""Runs that are hurt after a checkpoint."""


from support.harness import SCENARIOS, wait_for
from support.small_programs import c_source, compile_c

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


# It finds the id of its worker's process in a new mapping, so it prints another number in each epoch.
UNREPEATABLE = r"""
#include <stdio.h>
#include <sys/mman.h>
#include <unistd.h>
int main(void) {
  const int worker = *(int*)mmap(0, DIRTY_BYTES, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  while (sleep(1) == 0) dprintf(1, "%d\n", worker);
}
"""


def unrepeatable(simclock, monkeypatch):
    """Call it before any agent starts."""
    size = f"-DDIRTY_BYTES={1237 * 4096}"
    library = compile_c(simclock, c_source("machine/dirty_pages.c"), size, "-shared", "-fPIC")
    monkeypatch.setenv("LD_PRELOAD", str(simclock.folder / library))
    return {"run": compile_c(simclock, UNREPEATABLE, size), "cpu": "free"}
