"""A loop's look-ups cost what its data's size makes them cost, also just after that has changed."""

from support.small_programs import c_source, compile_c

SOURCE = c_source("cpu/growing_data.c")


def test_look_ups_are_dear_as_soon_as_their_data_outgrows_the_caches(simclock):
    guest = {"run": compile_c(simclock, SOURCE), "memory": "2GiB"}
    settled, *at_first = map(int, simclock.run({"duration": "60s", "guests": {"a": guest}}).stdout("a").split())
    assert settled > 10_000
    assert min(at_first) > settled / 2, (settled, at_first)
