"""Places at which the worker or its host is known to show through to a guest."""

import subprocess

import pytest

from harness import BUILD
from small_programs import compile_c

HEADERS = "".join(f"#include <{name}.h>\n" for name in "errno signal stdio sys/mman unistd".split())


def output_of(simclock, source, *flags, **keys):
    guest = {"run": compile_c(simclock, HEADERS + source, *flags), **keys}
    return simclock.run({"duration": "20s", "guests": {"a": guest}}, cores=1, status=None).stdout("a")


def workers_data():
    symbols = subprocess.check_output(["nm", BUILD / "bin/simclock-worker"], text=True).splitlines()
    return next(int(line.split()[0], 16) for line in symbols if line.endswith(" __data_start"))


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="guests' code runs in the worker's address space")
@pytest.mark.parametrize("address", [workers_data, lambda: 0x60200000], ids=["worker's data", "translator's tables"])
def test_a_wild_store_faults(simclock, address):
    source = """static void on_fault(int number) { _exit(write(1, "fault", 5) != 5); }
        int main(void) { signal(SIGSEGV, on_fault); __sync_fetch_and_add((volatile char*)ADDRESS, 0); }"""
    assert output_of(simclock, source, f"-DADDRESS={address()}", isolate=True) == "fault"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="too much data looks like this form to rewrite it")
def test_lsl_on_memory_does_not_give_the_hosts_core(simclock):
    source = """int main(void) {
        unsigned limit = 12345; unsigned short selector = 0x7b;
        asm volatile("lsl %1, %0" : "+r"(limit) : "m"(selector) : "cc");
        printf("%u", limit);
    }"""
    assert output_of(simclock, source, cpu="free") == "12345"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the host keeps each moved range as a mapping apart")
def test_moving_more_read_only_ranges_than_the_host_has_mappings_ends_in_the_program(simclock):
    source = """int main(void) {
        char* room = mmap(0, LIMIT * 4096L, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
        for (long each = 0; each < LIMIT; ++each) {
          char* page = mmap(0, 4096, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
          if (page == MAP_FAILED || (*page = 1, mprotect(page, 4096, PROT_READ)) != 0) break;
          if (mremap(page, 4096, 4096, MREMAP_MAYMOVE | MREMAP_FIXED, room + each * 4096) == MAP_FAILED) break;
        }
        printf("ended");
    }"""
    with open("/proc/sys/vm/max_map_count") as limit:
        assert output_of(simclock, source, f"-DLIMIT={int(limit.read()) + 100}", cpu="free", isolate=True) == "ended"
