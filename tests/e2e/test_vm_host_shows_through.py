"""Instructions with which a VM's program could read its host."""

import subprocess
from pathlib import Path

import pytest

from open_bugs import output_of
from small_programs import compile_c
from vm_harness import PROGRAMS, check_conformance

pytestmark = pytest.mark.usefixtures("vm_kernel")
on_both_cpus = pytest.mark.parametrize("cpu", ["modelled", "free"])


@on_both_cpus
def test_rdrand_repeats(simclock, cpu):
    source = """#include <stdio.h>
        int main(void) {
          unsigned long number;
          asm volatile("1: rdrand %0; jnc 1b" : "=r"(number) : : "cc");
          printf("%lx", number);
        }"""
    scenario = {"duration": "1s", "guests": {"box": {"kind": "vm", "cpu": cpu, "run": compile_c(simclock, source)}}}
    assert simclock.run(scenario).stdout("box") == simclock.run(scenario).stdout("box") != ""


def test_rdrand_repeats_under_a_single_step(simclock):
    source = """#include <signal.h>
        #include <stdio.h>
        static void on_step(int number) {}
        int main(void) {
          unsigned long number;
          signal(SIGTRAP, on_step);
          asm volatile("pushf; pushf; orw $0x100, (%%rsp); popf; 1: rdrand %0; jnc 1b; popf" : "=r"(number) : : "cc");
          printf("%lx", number);
        }"""
    guest = {"kind": "vm", "run": compile_c(simclock, source, "-mno-red-zone")}
    assert output_of(simclock, guest) == output_of(simclock, guest)


@on_both_cpus
def test_a_single_step_is_one_instruction_and_gets_the_guests_answer(simclock, tmp_path, cpu):
    program = compile_c(simclock, (PROGRAMS / "stepped_telltales.c").read_text())
    guest = {"kind": "vm", "cpu": cpu, "run": program}
    assert output_of(simclock, guest) == subprocess.check_output(tmp_path / program, text=True).strip()
    lines = output_of(simclock, {**guest, "run": f"{program} answers"}).splitlines()
    assert len(lines) > 2 and len(set(lines)) == 1, lines


@on_both_cpus
def test_rdrand_follows_the_seed(simclock, cpu):
    source = """#include <stdio.h>
        int main(void) {
          unsigned long wide, narrow = -1, tiny = 0, flags;
          asm volatile("rdseed %0; rdrand %k1; rdrand %w2; pushf; pop %3"
                       : "=r"(wide), "+r"(narrow), "+r"(tiny), "=r"(flags));
          printf("%lx %lx %lx", wide, narrow, tiny);
          return narrow >> 32 || tiny >> 16 || (unsigned)wide == narrow || (flags & 0x8d5) != 1;
        }"""
    guests = {"box": {"kind": "vm", "cpu": cpu, "run": compile_c(simclock, source, "-mno-red-zone")}}
    first, again, other = (simclock.run({"duration": "1s", "seed": seed, "guests": guests}) for seed in (1, 1, 2))
    assert first.stdout("box") == again.stdout("box") != other.stdout("box")


@on_both_cpus
@pytest.mark.parametrize("name", ["generated_telltales", "segment_limit"])
def test_a_vm_gets_the_answers_of_a_process_guest(simclock, name, cpu):
    check_conformance(simclock, f"machine/{name}", cpu=cpu)


@on_both_cpus
def test_xsave_tells_nothing_of_the_host(simclock, cpu):
    check_conformance(simclock, "machine/unasked_instructions", cpu=cpu)


SAVES = """
#include <signal.h>
#include <stdio.h>
#include <string.h>
#include <ucontext.h>
static unsigned char area[4096] __attribute__((aligned(64)));
static __thread unsigned char own[4096] __attribute__((aligned(64)));
static void show(const unsigned char* bytes, int size) {
  for (int at = 0; at < size; ++at) printf("%02x", bytes[at]);
  puts("");
}
#define SAVE(place, instruction, mask) \\
  memset(place, 0xa5, 4096); \\
  asm volatile("vzeroall; fninit; fld1; fstp %%st;" instruction : : "a"(mask), "d"(-1), "S"(area), "c"(8L) : "memory"); \\
  show(place, 4096);
static void on_signal(int number, siginfo_t* info, void* context) {
  const unsigned char* state = (void*)((ucontext_t*)context)->uc_mcontext.fpregs;
  show(state + 28, 4), show(state + 464, 56);
}
int main(int count, char** words) {
  if (count > 1) return sigaction(SIGUSR1, &(struct sigaction){.sa_sigaction = on_signal, .sa_flags = SA_SIGINFO}, 0) || raise(SIGUSR1);
  SAVE(area, "fxsave area(%%rip)", 0)
  SAVE(area, "xsave64 -64(%%rsi,%%rcx,8)", -1)
  SAVE(area, "xsaveopt (%%rsi)", 6)
  SAVE(area, "xsavec (%%rsi)", 0xee)
  SAVE(own, "xsavec %%fs:own@tpoff", 3)
}
"""


@on_both_cpus
def test_saved_registers_are_a_process_guests_to_the_byte(simclock, cpu):
    program = compile_c(simclock, SAVES)
    guests = {"vm": {"kind": "vm", "cpu": cpu, "run": program}, "process": {"run": program}}
    run = simclock.run({"duration": "1s", "guests": guests})
    assert run.stdout("vm").split() == run.stdout("process").split() != []


@on_both_cpus
def test_a_signals_frame_tells_nothing_of_the_host(simclock, cpu):
    guest = {"kind": "vm", "cpu": cpu, "run": f"{compile_c(simclock, SAVES)} frame"}
    frame = simclock.run({"duration": "1s", "guests": {"box": guest}}).stdout("box")
    assert frame.split() == ["ffff0000", "00" * 48 + "07" + "00" * 7]


@pytest.mark.skipif("avx512f" not in Path("/proc/cpuinfo").read_text().split(), reason="needs AVX-512")
@pytest.mark.parametrize("kind", ["process", "vm"])
def test_lazy_binding_keeps_an_argument_in_an_avx_512_register(simclock, tmp_path, kind):
    """In a VM the binding goes through `xsave` and `xrstor`."""
    source = """
#include <immintrin.h>
#include <stdio.h>
#ifdef LIBRARY
double sum(__m512d numbers) { return _mm512_reduce_add_pd(numbers); }
#else
double sum(__m512d numbers);
int main(void) { printf("%g", sum(_mm512_set1_pd(1))); }
#endif
"""
    library = compile_c(simclock, source, "-mavx512f", "-DLIBRARY", "-shared", "-fPIC", "-Wl,-soname,libsum.so")
    program = compile_c(simclock, source, "-mavx512f", "-Wl,-z,lazy,--no-as-needed", tmp_path / library)
    guest = {"kind": kind, "run": program, "files": {"libsum.so": library}, "env": {"LD_LIBRARY_PATH": "."}}
    assert simclock.run({"duration": "1s", "guests": {"box": guest}}).stdout("box") == "8"
