"""A VM's memory keeps its contents and its permissions, and its faults are told as Linux on x86 tells them."""

import pytest

from support.small_programs import c_source, compile_c
from support.vm_harness import check_conformance, one_vm, python

pytestmark = pytest.mark.usefixtures("vm_kernel")
on_both_cpus = pytest.mark.parametrize("cpu", ["modelled", "free"])


def run_c(simclock, source, *flags, **keys):
    guest = {"kind": "vm", "run": compile_c(simclock, source, *flags), **keys}
    return simclock.run({"duration": "9s", "guests": {"box": guest}}).stdout("box")


def test_what_a_call_writes_to_a_lazily_freed_page_is_kept(simclock):
    script = """
import mmap
MADV_PAGEOUT = 21
page = mmap.mmap(-1, 4096, mmap.MAP_PRIVATE)
page[0] = 1
page.madvise(mmap.MADV_FREE)
source, sink = os.pipe()
os.write(sink, b"kept")
os.readv(source, [page])
page.madvise(MADV_PAGEOUT)
print(page[:4])
"""
    assert simclock.run({"duration": "9s", "guests": {"box": python(script)}}).stdout("box") == "b'kept'\n"


@on_both_cpus
@pytest.mark.parametrize(
    "name", ["machine/changing_code", "machine/code_given_back_on_demand", "memory/protection", "signals/faults"]
)
def test_permissions_and_faults_are_those_of_linux(simclock, name, cpu):
    check_conformance(simclock, name, cpu=cpu)


@on_both_cpus
@pytest.mark.parametrize("place", ["data", "sbrk(1)", "stack"])
def test_a_vm_does_not_run_data(simclock, place, cpu):
    source = """
#include <unistd.h>
char data[1];
int main(void) {
  char stack[1];
  volatile char* code = PLACE;
  *code = 0xc3;
  ((void (*)(void))code)();
}
"""
    run_c(simclock, source, f"-DPLACE={place}", cpu=cpu, expect="SIGSEGV")
    if place == "stack":
        run_c(simclock, source, "-DPLACE=stack", "-zexecstack", cpu=cpu)


@on_both_cpus
def test_an_instruction_needs_permission_for_both_of_its_pages(simclock, cpu):
    source = c_source("vms/instruction_needs_permission_both_pages.c")
    assert run_c(simclock, source, cpu=cpu, expect="SIGSEGV") == "ran\n"


def test_code_that_is_cut_off_its_file_no_longer_runs(simclock):
    source = c_source("vms/code_cut_off_file_no.c")
    assert run_c(simclock, source, "-w", expect="SIGSEGV") == "0"


@on_both_cpus
def test_a_prefix_does_not_hide_an_instruction_that_the_kernel_answers(simclock, cpu):
    run_c(simclock, 'int main(void) { asm volatile(".byte 0x66, 0x48; rdtsc" ::: "rax", "rdx"); }', cpu=cpu)


TRAPS = c_source("vms/traps.c")


@on_both_cpus
def test_a_handler_is_told_of_its_own_trap(simclock, cpu):
    assert run_c(simclock, TRAPS, cpu=cpu) == "4 2 6 rip,8 1 0 rip,5 128 3 none,11 128 13 none,"


@pytest.mark.parametrize("place", [1 << 32, 1 << 44], ids=hex)
def test_pages_that_a_move_replaces_are_gone(simclock, place):
    """The call frees their page tables, and makes new ones in which most entries are empty."""
    source = """
#include <stdio.h>
#include <string.h>
#include <sys/mman.h>
int main(void) {
  const long size = 8 << 20;
  char* old = mmap((void*)PLACE, size, PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_FIXED, -1, 0);
  char* sparse = mmap(NULL, size, PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  memset(old, 7, size);
  sparse[1 << 20] = sparse[5 << 20] = 1;
  const char* moved = mremap(sparse, size, size, MREMAP_MAYMOVE | MREMAP_FIXED, old);
  long sum = 0;
  for (long at = 0; at < size; at += 4096) sum += moved[at];
  printf("%ld", sum);
}
"""
    assert run_c(simclock, source, f"-DPLACE={place}") == "2"


def test_init_has_memory_to_hand_back_files_once_every_program_is_killed(simclock):
    # Doubling the reserve takes more than any death frees, so only the page cache is left.
    script = """
        cat /usr/bin/python3 /dev/zero >/dev/shm/filler; echo unsynced >file
        choom -n 1000 cat /dev/zero >/run/lock/filler; echo 2800 >/proc/sys/vm/min_free_kbytes; sleep 99
    """
    run = simclock.run(one_vm(script, memory="128MiB", user="root"), status=1)
    assert "box: sh was killed by SIGKILL" in run.summary["reason"]
    assert (run.files("box") / "file").read_text() == "unsynced\n"
