"""`xsave` and `xrstor` do what the host's CPU does, in both kinds of guest."""

import subprocess

import pytest

from support.host_cpu import HAS_AVX_512, WIDEST_VECTORS
from support.small_programs import c_source, compile_c

pytestmark = pytest.mark.usefixtures("vm_kernel")
in_both_kinds = pytest.mark.parametrize("kind", ["process", "vm"])


def output_of(simclock, **guest):
    return simclock.run({"duration": "1s", "guests": {"box": guest}}).stdout("box")


@in_both_kinds
@pytest.mark.parametrize("width", ["NARROW", "WIDE"][: 1 + HAS_AVX_512])
def test_any_two_masks_leave_the_registers_as_the_hosts_cpu_does(simclock, kind, width):
    program = compile_c(simclock, c_source("machine/saved_vector_state.c"), f"-D{width}")
    native = subprocess.check_output(program, text=True).splitlines()
    assert sum(line.startswith("fault") for line in native) == 5
    assert output_of(simclock, kind=kind, run=program).splitlines() == native


@in_both_kinds
@pytest.mark.parametrize("starter", [[], ["/lib64/ld-linux-x86-64.so.2"]], ids=["directly", "by the loader"])
def test_lazy_binding_keeps_whole_vectors(simclock, tmp_path, kind, starter):
    source = c_source("machine/lazily_bound_vectors.c")
    library = compile_c(simclock, source, WIDEST_VECTORS, "-DLIBRARY", "-shared", "-fPIC", "-Wl,-soname,libsum.so")
    program = compile_c(simclock, source, WIDEST_VECTORS, "-Wl,-z,lazy,--no-as-needed", tmp_path / library)
    files = {"libsum.so": library, program[2:]: program}
    said = output_of(simclock, kind=kind, run=[*starter, program], files=files, env={"LD_LIBRARY_PATH": "."})
    assert said == ("8 8\n" if HAS_AVX_512 else "4 4\n")


@in_both_kinds
def test_a_loader_is_told_the_same_size_of_area_as_a_program(simclock, kind):
    loader = compile_c(simclock, c_source("machine/asks_as_a_loader.c"), "-nostdlib", "-static-pie", "-Wl,-e,entry")
    program = compile_c(simclock, "int main(void) {}", f"-Wl,--dynamic-linker={loader}")
    script = f"{loader}; echo $?; {program}; echo $?"
    assert output_of(simclock, kind=kind, run=["sh", "-c", script], files=[loader, program]) == f"{2696 // 64}\n" * 2
