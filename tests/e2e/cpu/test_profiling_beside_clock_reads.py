"""Where a profiler's samples fall in the few nanoseconds between two clock reads."""

from support.open_bugs import output_of
from support.small_programs import c_source, compile_c

SOURCE = c_source("cpu/profiling_beside_clock_reads.c")


def test_samples_after_a_read_are_not_kept_to_whole_nanoseconds(simclock):
    assert int(output_of(simclock, {"run": compile_c(simclock, SOURCE)})) >= 8
