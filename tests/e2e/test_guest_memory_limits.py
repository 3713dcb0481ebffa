"""What a guest does with its memory neither reaches another guest, nor runs its worker into a limit of the host's."""

import os
import subprocess

from harness import SIMCLOCK
from small_programs import compile_c

HEADERS = "".join(f"#include <{name}.h>\n" for name in "errno fcntl stdio stdlib sys/mman sys/syscall unistd".split())


def check_runs_undisturbed(simclock, source, **keys):
    guest = {"run": compile_c(simclock, HEADERS + source), **keys}
    assert simclock.run({"duration": "20s", "guests": {"a": guest}}, cores=1).summary["recoveries"] == []


def test_a_store_into_a_null_array_does_not_reach_a_fixed_address_neighbour(simclock):
    keeper = """volatile char table[16 << 20];
        int main(void) { sleep(1); for (long at = 0; at < sizeof table; ++at) if (table[at]) return 1; }"""
    buggy = "int main(void) { volatile char* volatile array = 0; array[5 << 20] = 42; }"
    guests = {
        "keeper": {"run": compile_c(simclock, HEADERS + keeper, "-no-pie")},
        "buggy": {"run": compile_c(simclock, buggy, "-pie", "-fPIE"), "start": "100ms", "expect": "SIGSEGV"},
    }
    assert simclock.run({"duration": "2s", "guests": guests}, cores=1).summary["status"] == "completed"


def test_one_process_can_move_more_buffers_than_the_host_has_mappings(simclock):
    source = """int main(void) {
        char* room = mmap(0, 70000 * 4096L, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
        for (long each = 0; each < 70000; ++each) {
          char* page = mmap(0, 4096, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
          *page = 1;
          if (*(char*)mremap(page, 4096, 4096, MREMAP_MAYMOVE | MREMAP_FIXED, room + each * 4096) != 1) return 1;
        }
    }"""
    check_runs_undisturbed(simclock, source, cpu="free")


def test_guests_leave_a_worker_whose_mappings_the_host_does_not_join(simclock):
    source = """int main(void) {
        char* room = mmap(0, 2000 * 4096L, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
        for (long each = 0; each < 2000; ++each) {
          char* page = mmap(0, 4096, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
          *page = 1;
          mprotect(page, 4096, PROT_READ);
          if (*(char*)mremap(page, 4096, 4096, MREMAP_MAYMOVE | MREMAP_FIXED, room + each * 4096) != 1) return 1;
        }
        sleep(1);
    }"""
    check_runs_undisturbed(simclock, source, cpu="free", count=40)


def test_code_on_every_other_page_leaves_room_for_mappings(simclock):
    source = """int main(void) {
        char* code = mmap(0, 34000 * 8192L, PROT_READ | PROT_WRITE | PROT_EXEC, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
        for (long page = 0; page < 68000; page += 2) code[page * 4096] = 0xc3, ((void (*)(void))code + page * 4096)();
        for (long page = 1; page < 68000; page += 2) code[page * 4096] = 0xc3, ((void (*)(void))code + page * 4096)();
        for (long page = 0; page < 68000; page += 2) code[page * 4096 + 9] = 1;
        for (int each = 0; each < 20; ++each)
          if (mmap(0, 4096, each % 2, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0) == MAP_FAILED) return 1;
    }"""
    check_runs_undisturbed(simclock, source, isolate=True)


def test_a_hosts_file_can_be_mapped_shared_under_the_seals_of_linux_before_6_7(simclock):
    old_rule = """void* mmap(void* at, size_t size, int protection, int flags, int file, off_t offset) {
        if ((flags & MAP_SHARED) && file >= 0 && (fcntl(file, F_GETFL) & O_ACCMODE) == O_RDWR &&
            fcntl(file, F_GET_SEALS) > 0 && (fcntl(file, F_GET_SEALS) & F_SEAL_WRITE)) return errno = EPERM, MAP_FAILED;
        return (void*)syscall(SYS_mmap, at, size, protection, flags, file, offset);
    }"""
    preload = simclock.folder / compile_c(simclock, HEADERS + old_rule, "-shared", "-fPIC")
    reader = (
        """int main(void) { return *(char*)mmap(0, 1, PROT_READ, MAP_SHARED, open("/bin/ls", O_RDONLY), 0) != 127; }"""
    )
    scenario = simclock.scenario_file(
        {"duration": "1s", "guests": {"a": {"run": compile_c(simclock, HEADERS + reader)}}}
    )
    command = [SIMCLOCK, "run", scenario, "--cores", "1", "--out", simclock.fresh_path("results")]
    done = subprocess.run(command, env=dict(os.environ, LD_PRELOAD=str(preload)), capture_output=True, text=True)
    assert done.returncode == 0, done.stderr
