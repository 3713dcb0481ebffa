"""A signal's frame fits the stack that the C library says is enough, and a collector can scan it."""

import pytest

from support.host_cpu import WIDEST_VECTORS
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


@pytest.mark.parametrize("cpu", ["modelled", "measured"])
def test_a_pointer_in_the_last_vector_is_a_whole_word_of_the_frame(simclock, cpu):
    source = """
      #include <signal.h>
      #include <stdio.h>
      #include <stdlib.h>
      #ifdef __AVX512F__
      #define LAST "31"
      #else
      #define LAST "15"
      #endif
      static const long kPointer = 0x7f0123456780;
      static void scan(int signal, siginfo_t* info, void* context) {
        const long* words = (long*)((ucontext_t*)context)->uc_mcontext.fpregs;
        int found = 0;
        for (int at = 0; at < ((int*)words)[120] / 8; ++at) found += words[at] == kPointer;  // Up to xstate_size.
        exit(printf("%d", found) < 0);
      }
      int main(void) {
        sigaction(SIGTRAP, &(struct sigaction){.sa_sigaction = scan, .sa_flags = SA_SIGINFO}, NULL);
        asm volatile("vmovq %0, %%xmm" LAST "; int3" : : "r"(kPointer));
      }"""
    assert output_of(simclock, {"run": compile_c(simclock, source, WIDEST_VECTORS), "cpu": cpu}) == "1"
