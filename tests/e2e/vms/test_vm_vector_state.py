"""A VM's vector registers have one size and layout, whatever the host's CPU keeps."""

import re

import pytest

from support.harness import Run
from support.host_cpu import HAS_AVX_512
from support.small_programs import c_source, compile_c
from support.vm_harness import one_vm

pytestmark = pytest.mark.usefixtures("vm_kernel")


def test_a_host_with_amx_gives_the_same_result(simclock):
    scenario = one_vm("trap 'echo caught' USR1; kill -USR1 $$; head -n 2 /proc/meminfo")
    plain = simclock.run(scenario, cores=1)
    out = simclock.fresh_path("results")
    words = ["run", simclock.scenario_file(scenario), "--out", out, "--cores", "1"]
    run = Run(simclock, out, words, [compile_c(simclock, c_source("vms/host_with_amx.c"))]).wait()
    assert all(int(count) > 100 for count in re.search(r"set (\d+) times and read (\d+) times", run.said).groups())
    assert run.stdout("box") == plain.stdout("box") and run.stdout("box").startswith("caught\nMemTotal")
    assert run.digest == plain.digest and run.summary["recoveries"] == []


def test_a_signal_frame_has_avx_512_where_intel_documents_it(simclock):
    program = compile_c(simclock, c_source("vms/wide_signal_frame.c"))
    run = simclock.run(one_vm(f"{program}; echo status $?", files=[program]))
    # The last word of k1, of zmm2's upper half and of zmm17.
    expected = ["components 0xe7", f"{1088 + 8} kept", f"{1152 + 3 * 32 - 8} kept", f"{1664 + 2 * 64 - 8} kept"]
    assert run.stdout("box").splitlines() == ([*expected, "status 0"] if HAS_AVX_512 else ["status 132"])
