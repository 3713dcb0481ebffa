"""Work on memory that the modelled CPU finds too cheap. Native times are from the built-in profile's machine."""

from pathlib import Path

import pytest

from support.memory_work import seconds_of
from support.open_bugs import open_bug, output_of
from support.small_programs import compile_c
from support.timed_work import START

HAS_CLWB = "clwb" in Path("/proc/cpuinfo").read_text().split()


@pytest.mark.parametrize(
    "work, native_ns",
    [
        *([("*(volatile int*)line = round; _mm_clwb(line); _mm_sfence()", 227)] if HAS_CLWB else []),
        ("_mm_stream_si32(line, round); __sync_fetch_and_add(lock, 1)", 197),
        ("_mm_stream_si32(line, round); __atomic_exchange_n(lock, 1, __ATOMIC_SEQ_CST)", 154),
        ("_mm_stream_si32(line, round); _mm_sfence()", 133),
        ("_mm_maskmoveu_si128(_mm_set1_epi8(1), _mm_set1_epi8(-1), (char*)line); _mm_sfence()", 147),
    ],
)
def test_waiting_for_a_store_to_reach_memory_takes_about_its_native_time(simclock, work, native_ns):
    took = seconds_of(simclock, f"TIME(for (int round = 0; round < 100000; ++round) {{ {work}; }});", "-mclwb")
    assert 1 / 1.7 < took * 1e4 / native_ns < 1.7


def test_the_first_use_of_a_mapped_files_pages_takes_time(simclock):
    body = """
      static char page[4096] = {1};
      const int file = open("data", O_RDWR | O_CREAT, 0600);
      for (int each = 0; each < 2000; ++each) write(file, page, sizeof page);
      volatile char* mapped = mmap(0, 2000 * 4096, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
      TIME(for (int each = 0; each < 2000; ++each) mapped[each * 4096] = 2);
    """
    assert seconds_of(simclock, body) > 2000 * 200e-9


@pytest.mark.parametrize(
    "use, native_ns",
    [
        ("mapped[each * 4096]", 520),
        ("mapped[each * 4096] = 2", 1900),
        ("madvise(mapped + each * 4096, each % 16 ? 0 : 65536, MADV_POPULATE_READ)", 600),
    ],
    ids=["load", "store", "populate"],
)
def test_a_cached_page_of_a_mapped_file_faults_once(simclock, use, native_ns):
    """The native times are scaled, from a busy machine, by that of a first write to a private page."""
    start = f"""
      static char page[4096] = {{1}};
      const int file = open("data", O_RDWR | O_CREAT, 0600);
      for (int each = 0; each < 2000; ++each) write(file, page, sizeof page);
      volatile char* mapped = mmap(0, 2000 * 4096, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
      #define USE_ALL for (int each = 0; each < 2000; ++each) {use}
    """
    first, again = (
        seconds_of(simclock, start + end) * 1e9 / 2000 for end in ("TIME(USE_ALL);", "USE_ALL; TIME(USE_ALL);")
    )
    assert 1 / 1.7 < (first - again) / native_ns < 1.7


@pytest.mark.parametrize(
    "file",
    ['open("/usr/bin/python3", O_RDONLY)', 'memfd_create("", 0)', 'open("/dev/shm/data", O_RDWR | O_CREAT, 0600)'],
    ids=["installed", "memfd", "shm"],
)
def test_the_first_loads_from_an_installed_file_or_shared_memory_take_time(simclock, file):
    """Natively a page takes about 500 ns."""
    start = f"""
      static char page[4096] = {{1}};
      const int file = {file};
      for (int each = 0; each < 500; ++each) write(file, page, sizeof page);
      volatile char* mapped = mmap(0, 500 * 4096, PROT_READ, MAP_SHARED, file, 0);
      #define USE_ALL for (int each = 0; each < 500; ++each) mapped[each * 4096]
    """
    first, again = (seconds_of(simclock, start + end) for end in ("TIME(USE_ALL);", "USE_ALL; TIME(USE_ALL);"))
    assert (first - again) * 1e9 / 500 > 200


@pytest.mark.parametrize(
    "mapping", ["mmap(0, 500 * 4096, 3, MAP_SHARED | MAP_ANONYMOUS, -1, 0)", "shmat(shmget(0, 500 * 4096, 0600), 0, 0)"]
)
def test_a_child_has_faults_of_its_own_on_shared_memory(simclock, mapping):
    start = f"""
      void* shmat();
      volatile char* mapped = memset({mapping}, 1, 500 * 4096);
      #define USE_ALL for (int each = 0; each < 500; ++each) mapped[each * 4096]
      if (fork() != 0) return wait(0) < 0;
      for (volatile int step = 0; step < 3000000; ++step) {{}}
    """
    first, again = (seconds_of(simclock, start + end) for end in ("TIME(USE_ALL);", "USE_ALL; TIME(USE_ALL);"))
    assert 1 / 1.7 < (first - again) * 1e9 / 500 / 520 < 1.7


@pytest.mark.usefixtures("vm_kernel")
@pytest.mark.parametrize(
    "file, work",
    [
        ('open("data", O_RDWR | O_CREAT, 0600)', "for (int each = 0; each < 2000; ++each) mapped[each * 4096]"),
        ('memfd_create("", 0)', "for (int each = 0; each < 2000; ++each) mapped[each * 4096]"),
        ('memfd_create("", 0)', "ftruncate(file, 0)"),
    ],
    ids=["file", "memory", "freeing"],
)
def test_a_vm_pays_for_mapped_pages_about_what_a_process_guest_does(simclock, file, work):
    source = f"""{START} int main(void) {{
      static char page[4096] = {{1}};
      const int file = {file};
      for (int each = 0; each < 2000; ++each) write(file, page, sizeof page);
      volatile char* mapped = mmap(0, 2000 * 4096, PROT_READ, MAP_PRIVATE, file, 0);
      TIME({work});
    }}"""
    program = compile_c(simclock, source, "-w")
    vm, process = (float(output_of(simclock, {"kind": kind, "run": program})) for kind in ("vm", "process"))
    assert 1 / 1.3 < vm / process < 1.3


def test_stores_all_over_vast_shared_memory_cost_about_their_faults_and_only_once(simclock):
    """Past 4,096 runs of pages, the faults are estimated."""
    source = f"""{START} int main(void) {{
      const long file = memfd_create("", 0), pages = 1 << 18;
      ftruncate(file, pages * 4096);
      volatile char* mapped = mmap(0, pages * 4096, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
      for (int round = 0; round < 2; ++round)
        TIME(for (long each = 0; each < 30000; ++each) mapped[each * 7919 % pages * 4096] = 1);
      TIME(ftruncate(file, 0));
    }}"""
    first, again, freeing = map(float, output_of(simclock, {"run": compile_c(simclock, source, "-w")}).split())
    assert 1 / 1.3 < first / (30000 * 2e-6) < 1.3 and again < first / 10
    assert freeing > 30000 * 100e-9


@pytest.mark.parametrize("fill", ["memset(mapped, 1, size)", "madvise(mapped, size, MADV_POPULATE_WRITE)"])
def test_unmapping_a_memfd_does_not_pay_for_its_faults(simclock, fill):
    """Natively it takes about 0.5 ms."""
    for steps in (0, 1_000_000):
        body = f"""
          const long file = memfd_create("", 0), size = 32 << 20;
          ftruncate(file, size);
          for (volatile int step = 0; step < {steps}; ++step) {{}}
          char* mapped = mmap(0, size, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
          {fill};
          TIME(munmap(mapped, size));
        """
        assert 0.0002 < seconds_of(simclock, body) < 0.001


@pytest.mark.parametrize("file", ['memfd_create("", 0)', 'open("data", O_RDWR | O_CREAT, 0600)'])
@pytest.mark.parametrize("flags", ["MAP_SHARED", "MAP_PRIVATE"])
@pytest.mark.parametrize("moves", [0, 1])
def test_pages_that_await_their_first_use_can_be_used_once_a_neighbour_has_been_code(simclock, file, flags, moves):
    body = f"""
      const int file = {file};
      ftruncate(file, 64 * 4096);
      volatile char* mapped = mmap(0, 64 * 4096, PROT_READ | PROT_WRITE, {flags}, file, 0);
      mprotect(mapped, 4096, PROT_READ | PROT_EXEC);
      mprotect(mapped, 4096, PROT_READ | PROT_WRITE);
      if ({moves}) mapped = mremap(mapped, 64 * 4096, 64 * 4096, MREMAP_MAYMOVE | MREMAP_FIXED, map(MAP_PRIVATE));
      mapped[20 * 4096] = 7;
      printf("%d", mapped[40 * 4096] + mapped[20 * 4096]);
    """
    assert seconds_of(simclock, body) == 7


@open_bug("these fetches and loads do not enter the kernel")
@pytest.mark.parametrize("use", ["((void (*)(void))(code + each * 4096))()", "data[each * 4096]"], ids=["code", "data"])
@pytest.mark.parametrize("place", ["program", "library"])
def test_the_first_use_of_a_programs_own_pages_takes_time(simclock, use, place):
    """Natively a page takes about 500 ns."""
    pages = """asm(".pushsection .text; .globl code, data; code: .fill 500 * 4096, 1, 0xc3;"
                   ".section .rodata; data: .fill 500 * 4096, 1, 1; .popsection");"""
    library = compile_c(simclock, pages, "-shared")
    found = f"""void* all = dlopen("{library}", RTLD_NOW);
        volatile char *code = dlsym(all, "code"), *data = dlsym(all, "data");"""
    source = f"""#include <dlfcn.h>
      {START} {pages * (place == "program")}
      extern volatile char code[], data[];
      int main(void) {{
        {found * (place == "library")}
        TIME(0);
        for (int round = 0; round < 2; ++round) TIME(for (int each = 0; each < 500; ++each) {use});
      }}"""
    guest = {"run": compile_c(simclock, source, "-w"), "files": {library[2:]: library}}
    _, first, again = map(float, output_of(simclock, guest).split())
    assert (first - again) * 1e9 / 500 > 200


def test_scattered_copies_of_exactly_8_kib_take_about_their_native_time(simclock):
    body = """
      char *to = memset(malloc(kSize), 1, kSize), *from = memset(malloc(kSize), 1, kSize);
      for (volatile long step = 0; step < 300000000; ++step) {}  // The new pages are paid for meanwhile.
      TIME(for (long page = 0; page < 1 << 17; ++page) memcpy(to, from + (page * 7919 << 13) % kSize, 8192));
    """
    native = 0.092  # That of `copy_scattered_pages` in test_large_copies.py, whose pieces are 8 bytes longer.
    assert 1 / 1.7 < seconds_of(simclock, body, "-fno-builtin") / native < 1.7
