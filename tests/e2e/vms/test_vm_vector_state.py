"""A VM's vector registers have one size and layout, whatever the host's CPU keeps."""

import re
import subprocess

import pytest

from support.harness import ROOT
from support.host_cpu import HAS_AVX_512
from support.small_programs import c_source, compile_c
from support.vm_harness import one_vm

pytestmark = pytest.mark.usefixtures("vm_kernel")


def test_a_signal_frame_has_avx_512_where_intel_documents_it(simclock):
    program = compile_c(simclock, c_source("vms/wide_signal_frame.c"))
    run = simclock.run(one_vm(f"{program}; echo status $?", files=[program]))
    # The last word of k1, of zmm2's upper half and of zmm17.
    expected = ["components 0xe7", f"{1088 + 8} kept", f"{1152 + 3 * 32 - 8} kept", f"{1664 + 2 * 64 - 8} kept"]
    assert run.stdout("box").splitlines() == ([*expected, "status 0"] if HAS_AVX_512 else ["status 132"])


def test_the_areas_of_hosts_with_amx_or_other_offsets_are_converted_both_ways(simclock):
    conversions = (ROOT / "src/guest/vm/linux/board/vector_state.c").read_text()
    conversions = re.sub(r'#include (<linux/.*|<registers.h>|"board.h")', "", conversions)
    source = c_source("vms/other_vector_layouts.c.in").replace("// VECTOR_STATE", conversions)
    subprocess.run(compile_c(simclock, source), check=True)
