"""Ways in which a program can tell that its code was translated."""

import pytest

from support.open_bugs import check_natively, output_of
from support.small_programs import c_source, compile_c

HEADERS = '#include "translation_shows.h"\n'

FLAGS_AT_A_FAULT = c_source("machine/flags_at_a_fault.c")
FLAGS_AT_A_SIGNAL = c_source("machine/flags_at_a_signal.c")
LAST_X87_ADDRESS = c_source("machine/last_x87_address.c")
KEPT_X87_ADDRESS = c_source("machine/kept_x87_address.c")
OWN_X87_ADDRESS = c_source("machine/own_x87_address.c")
POPPED_WORD = c_source("machine/popped_word.c")
OWN_CALL_SITE = c_source("machine/own_call_site.c")


@pytest.mark.parametrize(
    "source, cpu",
    [
        pytest.param(LAST_X87_ADDRESS, "modelled", id="last x87 address"),
        pytest.param(KEPT_X87_ADDRESS, "modelled", id="kept x87 address"),
        pytest.param(LAST_X87_ADDRESS, "free", id="free x87 address"),
        pytest.param(OWN_CALL_SITE, "free", id="own call site"),
        pytest.param(OWN_CALL_SITE, "measured", id="own measured call site"),
    ],
)
def test_a_program_sees_what_it_would_natively(simclock, source, cpu):
    program = compile_c(simclock, HEADERS + source)
    check_natively(program, "1")
    assert output_of(simclock, {"run": program, "cpu": cpu}) == "1"


@pytest.mark.usefixtures("vm_kernel")
@pytest.mark.parametrize("kind", ["process", "vm"])
@pytest.mark.parametrize(
    "source",
    [FLAGS_AT_A_FAULT, FLAGS_AT_A_SIGNAL, POPPED_WORD],
    ids=["flags at a fault", "flags at a signal", "popped word"],
)
def test_translations_leave_flags_and_the_stack_alone(simclock, source, kind):
    program = compile_c(simclock, HEADERS + source)
    check_natively(program, "1")
    assert output_of(simclock, {"kind": kind, "run": program}) == "1"


def test_free_generated_code_gets_the_seeded_stream(simclock):
    source = """int main(void) {
      for (int page = 0; page < PAGES; ++page) {
        long (*code)(void) = mmap(0, 4096, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
        memcpy(code, (char[]){0x48, 0x0f, 0xc7, 0xf0, 0xc3}, 5);  // rdrand %rax; ret
        mprotect(code, 4096, PROT_READ | PROT_EXEC);
        printf("%lx ", code());
      }
    }"""
    program = compile_c(simclock, HEADERS + source, "-DPAGES=40")
    free, modelled = (output_of(simclock, {"run": program, "cpu": cpu}) for cpu in ("free", "modelled"))
    assert free == modelled


@pytest.mark.usefixtures("vm_kernel")
@pytest.mark.parametrize("cpu", ["modelled", "free"])
@pytest.mark.parametrize(
    "source", [LAST_X87_ADDRESS, KEPT_X87_ADDRESS, OWN_X87_ADDRESS], ids=["last", "kept", "each thread's own"]
)
def test_a_vm_gives_the_address_of_the_last_x87_instruction(simclock, source, cpu):
    assert output_of(simclock, {"kind": "vm", "cpu": cpu, "run": compile_c(simclock, HEADERS + source)}) == "1"


@pytest.mark.usefixtures("vm_kernel")
@pytest.mark.parametrize("way", ["near", "far"])
def test_a_vm_pays_for_the_code_after_a_return(simclock, way):
    source = """
    asm("near: ret; far: pop %rax; mov %cs, %ecx; push %rcx; push %rax; lretq");
    void near(void), far(void);
    int main(void) {
      const clock_t began = clock();
      WAY();
      for (volatile int step = 0; step < 10000000; ++step) {}
      printf("%ld", clock() - began);
    }"""
    program = compile_c(simclock, HEADERS + source, f"-DWAY={way}")
    assert int(output_of(simclock, {"kind": "vm", "run": program})) > 1000


@pytest.mark.usefixtures("vm_kernel")
def test_a_signal_interrupts_a_vms_long_search(simclock):
    source = c_source("machine/signal_interrupts_vms_long_search.c")
    assert output_of(simclock, {"kind": "vm", "run": compile_c(simclock, HEADERS + source)}) == "1"
