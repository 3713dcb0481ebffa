"""The room that populating takes in /dev/shm, in a process guest and on a VM's Linux."""

import pytest

from support.small_programs import c_source, compile_c

pytestmark = pytest.mark.usefixtures("vm_kernel")

OWN_PAGE_OVER_A_HOLE = c_source("memory/own_page_over_a_hole.c")


@pytest.mark.parametrize("kind", ["vm", "process"])
def test_populating_a_private_mappings_own_page_takes_no_room(simclock, kind):
    guest = {"kind": kind, "run": compile_c(simclock, OWN_PAGE_OVER_A_HOLE)}
    assert simclock.run({"duration": "1s", "guests": {"a": guest}}).stdout("a") == "0"
