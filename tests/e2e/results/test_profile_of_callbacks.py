"""`profile` sees a function that has no loop, however it was reached."""

import pytest

from support.small_programs import compile_c

SOURCE = """
__attribute__((noipa)) void straight(void) { asm volatile(".rept 300; imul %%rax, %%rax; .endr" ::: "rax"); }
__attribute__((noipa)) void by_tail_call(void) { straight(); }
void (*volatile by_pointer)(void) = straight;
int main(void) {
  for (long round = 0; round < 200000; ++round) WAY();
}"""


@pytest.mark.parametrize("way", ["straight", "by_pointer", "by_tail_call"])
def test_a_function_with_no_loop_gets_its_time(simclock, way):
    program = compile_c(simclock, SOURCE, "-O2", f"-DWAY={way}")
    run = simclock.run({"duration": "60s", "guests": {"box": {"run": program}}})
    stacks = [line.rsplit(" ", 1) for line in simclock("profile", run.dir, "box", cores=2).stdout.splitlines()]
    own = sum(int(weight) for stack, weight in stacks if stack.endswith(";main;straight"))
    assert own > 0.9 * sum(int(weight) for _, weight in stacks)
