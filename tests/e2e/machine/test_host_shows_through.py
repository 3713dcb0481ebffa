"""Places at which the worker or its host could show through to a guest."""

import pytest

from support.open_bugs import open_bug
from support.small_programs import address_in_worker, c_source, compile_c

HEADERS = '#include "host_shows_through.h"\n'


def output_of(simclock, source, *flags, **keys):
    guest = {"run": compile_c(simclock, HEADERS + source, *flags), **keys}
    return simclock.run({"duration": "20s", "guests": {"a": guest}}, cores=1, status=None).stdout("a")


@pytest.mark.parametrize("keys", [{}, {"isolate": True}, {"cpu": "measured"}], ids=str)
def test_a_store_through_a_truncated_pointer_faults(simclock, keys):
    assert output_of(simclock, c_source("machine/low_stores.c"), **keys) == "done"


@pytest.mark.parametrize("cpu", ["modelled", pytest.param("measured", marks=open_bug("its code runs in place"))])
def test_a_wild_store_to_the_workers_data_faults(simclock, cpu):
    source = """static void on_fault(int number) { _exit(write(1, "fault", 5) != 5); }
        int main(void) { signal(SIGSEGV, on_fault); __sync_fetch_and_add((volatile char*)ADDRESS, 0); }"""
    assert (
        output_of(simclock, source, f"-DADDRESS={address_in_worker('__data_start')}", isolate=True, cpu=cpu) == "fault"
    )


@pytest.mark.parametrize("cpu", ["modelled", "free"])
def test_lsl_on_memory_does_not_give_the_hosts_core(simclock, cpu):
    source = c_source("machine/lsl_memory_does_not_give.c")
    assert output_of(simclock, source, cpu=cpu) == "12345"


@pytest.mark.parametrize("cpu", ["modelled", "free"])
def test_lsl_on_memory_inside_another_instruction_does_not_give_the_hosts_core(simclock, cpu):
    source = c_source("machine/lsl_memory_inside_another_instruction.c")
    assert output_of(simclock, source, cpu=cpu) == "0"


def test_rdrand_inside_another_instruction_gives_the_seeded_stream(simclock):
    source = c_source("machine/rdrand_inside_another_instruction_gives.c")
    assert output_of(simclock, source, cpu="free") == output_of(simclock, source, cpu="modelled") != ""


def test_code_that_can_store_to_the_disk_gets_the_guests_answers(simclock):
    source = c_source("machine/code_can_store_disk_gets.c")
    assert output_of(simclock, source, cpu="free") == output_of(simclock, source, cpu="modelled") != ""


def test_measured_code_that_can_store_to_the_disk_runs(simclock):
    assert output_of(simclock, c_source("machine/code_can_store_disk_gets.c"), cpu="measured") != ""


SIDE_BY_SIDE = "each"
GAPS_FILLED_LATER = "(each / 2000 * 2000 + each % 1000 * 2 + each / 1000 % 2)"


@pytest.mark.parametrize("place", [SIDE_BY_SIDE, GAPS_FILLED_LATER], ids=["side by side", "gaps filled later"])
def test_a_process_can_move_more_read_only_ranges_than_the_host_has_mappings(simclock, place):
    source = """int main(void) {
        long (*room)[512] = mmap(0, (LIMIT + 2000) * 4096L, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
        for (long each = 0; each < LIMIT; ++each) {
          long* page = mmap(0, 4096, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
          if (page == MAP_FAILED || (*page = each, mprotect(page, 4096, PROT_READ)) != 0) return 1;
          if (mremap(page, 4096, 4096, MREMAP_MAYMOVE | MREMAP_FIXED, room[PLACE]) == MAP_FAILED) return 2;
        }
        for (long each = 0; each < LIMIT; ++each) {
          if (*room[PLACE] != each) return 3;
        }
        printf("all there");
    }"""
    with open("/proc/sys/vm/max_map_count") as limit:
        flags = f"-DLIMIT={int(limit.read()) + 100}", f"-DPLACE={place}"
    assert output_of(simclock, source, *flags, cpu="free", isolate=True) == "all there"


def test_the_last_x87_instructions_address_repeats(simclock):
    source = c_source("machine/last_x87_instructions_address_repeats.c")
    assert output_of(simclock, source, cpu="free") == output_of(simclock, source, cpu="free")


def test_the_last_x87_instructions_address_is_right_in_generated_code(simclock):
    source = c_source("machine/last_x87_instructions_address_not.c")
    assert output_of(simclock, source, cpu="free") == "1"


def test_a_loop_that_stores_the_x87_environment_is_found_to_spin_and_hides_the_host(simclock):
    source = c_source("machine/loop_stores_x87_environment_found.c")
    guest = {"run": compile_c(simclock, HEADERS + source), "cpu": "free"}
    run = simclock.run({"duration": "20s", "guests": {"a": guest}})
    assert run.stdout("a") == "1" and not run.warnings


def test_a_loop_that_saves_the_x87_state_is_found_to_spin(simclock):
    source = c_source("machine/loop_saves_x87_state_found.c")
    guest = {"run": compile_c(simclock, HEADERS + source), "cpu": "free"}
    run = simclock.run({"duration": "20s", "guests": {"a": guest}}, stuck_timeout="10s", status=None)
    assert run.status == 0 and not run.warnings, run.said
