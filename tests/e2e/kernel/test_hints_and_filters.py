"""The calls that Open MPI 5 and OpenSSH 10's server cannot do without."""

import pytest

from support.open_bugs import check_natively, output_of
from support.short_programs import program_of

pytestmark = pytest.mark.usefixtures("vm_kernel")


@pytest.mark.parametrize("kind", ["vm", "process"])
def test_a_small_mapping_goes_to_the_free_address_that_it_hints_at(simclock, kind):
    source = """int main(void) {
      printf("%p", mmap((void*)0x22004000000, 8192, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0));
    }"""
    program = program_of(simclock, source)
    check_natively(program, "0x22004000000")
    assert output_of(simclock, {"kind": kind, "run": program}) == "0x22004000000"


@pytest.mark.parametrize("kind", ["vm", "process"])
def test_a_seccomp_filter_is_accepted_and_refuses_its_call(simclock, kind):
    source = """int main(void) {
      struct sock_filter steps[] = {
          BPF_STMT(BPF_LD | BPF_W | BPF_ABS, 0),
          BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, SYS_chdir, 0, 1),
          BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ERRNO | EACCES),
          BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW),
      };
      if (prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0) != 0) return 1;
      printf("%d ", prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &(struct sock_fprog){4, steps}));
      printf("%d", chdir(".") == -1 && errno == EACCES);
    }"""
    assert output_of(simclock, {"kind": kind, "run": program_of(simclock, source)}) == "0 1"


@pytest.mark.parametrize("kind", ["vm", "process"])
def test_sigsys_tells_where_the_call_was_made_and_which_it_was(simclock, kind):
    source = r"""#include <signal.h>
    #include <ucontext.h>
    extern char after[];
    static void on_call(int number, siginfo_t* info, void* context) {
      printf("%d %lld", info->si_call_addr == after, ((ucontext_t*)context)->uc_mcontext.gregs[REG_RAX]);
    }
    int main(void) {
      struct sock_filter steps[] = {
          BPF_STMT(BPF_LD | BPF_ABS, 0),
          BPF_JUMP(BPF_JMP | BPF_JEQ, SYS_getppid, 0, 1),
          BPF_STMT(BPF_RET, SECCOMP_RET_TRAP),
          BPF_STMT(BPF_RET, SECCOMP_RET_ALLOW),
      };
      sigaction(SIGSYS, &(struct sigaction){.sa_sigaction = on_call, .sa_flags = SA_SIGINFO}, 0);
      if (prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0) != 0) return 1;
      if (prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &(struct sock_fprog){4, steps}) != 0) return 1;
      long result = SYS_getppid;
      asm volatile("syscall; after:" : "+a"(result) : : "rcx", "r11", "memory");
    }"""
    program = program_of(simclock, source)
    check_natively(program, "1 110")
    assert output_of(simclock, {"kind": kind, "run": program}) == "1 110"
