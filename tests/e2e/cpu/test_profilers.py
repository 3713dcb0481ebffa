"""Where a profiler in a guest finds that the time went."""

import pytest

from support.small_programs import c_source, compile_c

# A sample counts for the part of the program that its thread says it is in.
PROFILER = c_source("cpu/profiler.c")


def share_of_second_part(simclock, source, **keys):
    guest = {"run": compile_c(simclock, PROFILER + source, "-w"), **keys}
    return float(simclock.run({"duration": "10s", "guests": {"a": guest}}).stdout("a"))


@pytest.mark.parametrize("model", ["free", "modelled"])
def test_a_thread_that_spins_gets_its_share_of_samples(simclock, model):
    source = """
    static void* spin(void* unused) { for (part = 1;;) {} }
    static void work(void) {
      pthread_t thread;
      pthread_create(&thread, 0, spin, 0);
      while (samples[0] + samples[1] < 20) getppid();
    }"""
    assert share_of_second_part(simclock, source, cpu={"model": model, "cores": 2}) == pytest.approx(0.5, abs=0.2)


@pytest.mark.parametrize(
    "interlude",
    ["getppid()", "clock_gettime(CLOCK_MONOTONIC, &(struct timespec){0})"],
    ids=["calls", "clock reads"],
)
def test_short_spells_of_computing_get_their_share_of_samples(simclock, interlude):
    """They take about half of the time beside calls, and 85% beside clock reads."""
    source = """
    static void work(void) {
      while (samples[0] + samples[1] < 100) {
        part = 1;
        for (volatile int step = 0; step < 300; ++step) {}
        part = 0;
        INTERLUDE;
      }
    }"""
    assert share_of_second_part(simclock, source.replace("INTERLUDE", interlude)) > 0.35
