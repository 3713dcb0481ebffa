"""Where a mapping with a hint goes."""

import pytest

from support.open_bugs import check_natively, open_bug, output_of
from support.short_programs import program_of

pytestmark = pytest.mark.usefixtures("vm_kernel")


@pytest.mark.parametrize(
    "hint, protection",
    [
        ("0x22004000000", "PROT_READ"),
        pytest.param("0x22004000000", "PROT_NONE", marks=open_bug("every Go and node program would roam")),
        ("0xc000000000", "PROT_READ"),
        ("0x50000000", "PROT_READ"),
        pytest.param("0x200000000", "PROT_READ", marks=open_bug("the worker's heap may be there")),
    ],
)
def test_a_private_mapping_goes_to_the_free_address_that_it_hints_at(simclock, hint, protection):
    source = """int main(void) {
      printf("%p", mmap((void*)HINT, 8192, PROTECTION, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0));
    }"""
    program = program_of(simclock, source.replace("HINT", hint).replace("PROTECTION", protection))
    check_natively(program, hint)
    assert output_of(simclock, {"run": program}) == hint


def test_a_low_hint_is_followed_with_map_32bit_too(simclock):
    source = """int main(void) {
      printf("%p", mmap((void*)0x50000000, 8192, PROT_READ, MAP_PRIVATE | MAP_ANONYMOUS | MAP_32BIT, -1, 0));
    }"""
    program = program_of(simclock, source)
    check_natively(program, "0x50000000")
    assert output_of(simclock, {"run": program}) == "0x50000000"


@pytest.mark.parametrize("placement, warnings", [("MAP_FIXED", 1), ("MAP_FIXED_NOREPLACE", 0)])
def test_a_refused_address_is_warned_of_only_if_the_program_insists_on_it(simclock, placement, warnings):
    source = """int main(void) {
      return mmap((void*)0x200000000, 8192, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS | PLACEMENT, -1, 0) != MAP_FAILED;
    }"""
    program = program_of(simclock, source.replace("PLACEMENT", placement))
    run = simclock.run({"duration": "1s", "guests": {"a": {"run": program}}})
    assert ["fixed mapping" in warning for warning in run.warnings] == [True] * warnings
