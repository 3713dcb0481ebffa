"""A guest with much `memory` can use it in every way, though its slot has fewer addresses."""

from support.open_bugs import output_of
from support.small_programs import c_source, compile_c


def test_mappings_that_outgrow_the_slot_go_elsewhere(simclock):
    program = compile_c(simclock, c_source("memory/outgrowing_the_slot.c"))
    guests = {way: {"run": [program, way], "memory": "256GiB"} for way in ("mremap", "shmat", "shared")}
    run = simclock.run({"duration": "60s", "guests": guests})
    assert [run.stdout(way) for way in guests] == ["1 2"] * 3


def test_java_sizes_its_heap_by_the_guests_memory(simclock):
    said = output_of(simclock, {"run": "java -XX:+UseZGC -XX:+PrintFlagsFinal -version", "memory": "64GiB"})
    assert [line.split()[3] for line in said.splitlines() if " MaxHeapSize " in line] == [str(16 << 30)]
