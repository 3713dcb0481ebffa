"""A signal's frame fits the stack that the C library says is enough."""

import pytest

from support.open_bugs import output_of
from support.small_programs import compile_c


@pytest.mark.parametrize("cpu", ["modelled", "measured"])
def test_a_handler_runs_on_the_smallest_alternate_stack(simclock, cpu):
    source = """
      #include <signal.h>
      #include <stdio.h>
      #include <stdlib.h>
      #include <unistd.h>
      static volatile int got;
      static void take(int signal) { got = signal; }
      int main(void) {
        const long size = sysconf(_SC_MINSIGSTKSZ);
        printf("%d ", sigaltstack(&(stack_t){malloc(size), 0, size}, NULL));
        sigaction(SIGHUP, &(struct sigaction){.sa_handler = take, .sa_flags = SA_ONSTACK}, NULL);
        raise(SIGHUP);
        printf("%d", got);
      }"""
    assert output_of(simclock, {"run": compile_c(simclock, source), "cpu": cpu}) == "0 1"
