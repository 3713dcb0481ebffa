"""What a guest does with its memory neither reaches another guest, nor runs its worker into a limit of the host's."""

import os
import subprocess

from support.harness import SIMCLOCK
from support.small_programs import c_source, compile_c

HEADERS = '#include "guest_memory_limits.h"\n'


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
    source = c_source("memory/one_process_can_move_more.c")
    check_runs_undisturbed(simclock, source, cpu="free")


def test_guests_leave_a_worker_whose_mappings_the_host_does_not_join(simclock):
    source = c_source("memory/guests_leave_worker_whose_mappings.c")
    check_runs_undisturbed(simclock, source, cpu="free", count=40)


def test_code_on_every_other_page_leaves_room_for_mappings(simclock):
    source = c_source("memory/code_every_other_page_leaves.c")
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
