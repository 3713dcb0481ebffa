"""Code that runs in place, under `cpu: measured`, can change nothing that another guest uses."""

import pytest

from support.small_programs import c_source, compile_c

STORE = """#include "host_shows_through.h"
static void on_fault(int number) { _exit(write(1, "fault", 5) != 5); }
int main(void) { sleep(1); signal(SIGSEGV, on_fault); __sync_fetch_and_add((volatile char*)ADDRESS, 1); }"""
TABLES_OF_TRANSLATIONS = "0x160000000"


def test_a_wild_store_reaches_neither_another_guest_nor_its_translations(simclock):
    victim = {"run": compile_c(simclock, c_source("machine/wild_stores.c"))}

    def run(address):
        wild = {"run": compile_c(simclock, STORE, f"-DADDRESS={address}"), "cpu": "measured"}
        return simclock.run({"duration": "5s", "guests": {"victim": victim, "wild": wild}}, cores=1, hosts=1)

    data, _ = run("16").stdout("victim").split()
    for both in (run(data), run(TABLES_OF_TRANSLATIONS)):
        assert (both.stdout("wild"), both.stdout("victim").split()) == ("fault", [data, "0"])


@pytest.mark.parametrize("cpu", ["measured", "modelled"])
def test_a_thread_keeps_the_bases_that_it_sets_by_instruction(simclock, cpu):
    guest = {"run": compile_c(simclock, c_source("machine/segment_bases.c")), "cpu": cpu}
    assert simclock.run({"duration": "5s", "guests": {"a": guest}}).stdout("a") == "11"
