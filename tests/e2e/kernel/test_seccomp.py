"""seccomp's strict mode, and what its filters are shown. Where a VM can, it shows what Linux does."""

import pytest

from support.open_bugs import output_of
from support.short_programs import program_of
from support.socket_scripts import both_kinds

pytestmark = pytest.mark.usefixtures("vm_kernel")


@both_kinds
def test_seccomps_strict_mode(simclock, kind):
    source = """int main(void) {
      if (prctl(PR_SET_SECCOMP, SECCOMP_MODE_STRICT) == 0 && write(1, "strict", 6)) syscall(SYS_exit, 0);
    }"""
    assert output_of(simclock, {"kind": kind, "run": program_of(simclock, source)}) == "strict"


@both_kinds
def test_strict_mode_kills_for_any_other_call(simclock, kind):
    source = """#include <sys/wait.h>
    int main(void) {
      int status;
      if (fork() == 0) syscall(SYS_seccomp, SECCOMP_SET_MODE_STRICT, 0, 0), getppid(), syscall(SYS_exit, 0);
      printf("%d", wait(&status) > 0 ? status : -1);
    }"""
    assert output_of(simclock, {"kind": kind, "run": program_of(simclock, source)}) == "9"


def test_strict_mode_forbids_rdtsc(simclock):
    source = """#include <sys/wait.h>
    int main(void) {
      int status;
      if (fork() == 0) prctl(PR_SET_SECCOMP, SECCOMP_MODE_STRICT), __builtin_ia32_rdtsc(), syscall(SYS_exit, 0);
      printf("%d", wait(&status) > 0 && WIFSIGNALED(status));
    }"""
    assert output_of(simclock, {"run": program_of(simclock, source)}) == "1"


@both_kinds
def test_a_filter_is_told_where_the_call_was_made(simclock, kind):
    source = r"""extern char after[];
    int main(void) {
      struct sock_filter steps[] = {
          BPF_STMT(BPF_LD | BPF_ABS, __builtin_offsetof(struct seccomp_data, instruction_pointer)),
          BPF_JUMP(BPF_JMP | BPF_JEQ, (unsigned)(long)after, 0, 1),
          BPF_STMT(BPF_RET, SECCOMP_RET_ERRNO | EPERM),
          BPF_STMT(BPF_RET, SECCOMP_RET_ALLOW),
      };
      if (prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0) != 0) return 1;
      if (prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &(struct sock_fprog){4, steps}) != 0) return 1;
      long result = SYS_getppid;
      asm volatile("syscall; after:" : "+a"(result) : : "rcx", "r11");
      printf("%ld", result);
    }"""
    assert output_of(simclock, {"kind": kind, "run": program_of(simclock, source)}) == "-1"


REFUSE = """#include <signal.h>
static void refuse(int call) {
  struct sock_filter steps[] = {
      BPF_STMT(BPF_LD | BPF_ABS, 0),
      BPF_JUMP(BPF_JMP | BPF_JEQ, call, 0, 1),
      BPF_STMT(BPF_RET, SECCOMP_RET_ERRNO | EPERM),
      BPF_STMT(BPF_RET, SECCOMP_RET_ALLOW),
  };
  if (prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0) != 0) _exit(1);
  if (prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &(struct sock_fprog){4, steps}) != 0) _exit(1);
}
"""

# Each prints -1 on Linux.
UNFILTERED = {
    "vsyscall": 'refuse(SYS_time); printf("%ld", ((long (*)(long*))0xffffffffff600400)(0));',
    "restart_syscall": """
      refuse(SYS_restart_syscall);
      if (fork() == 0) sleep(1), kill(getppid(), SIGSTOP), sleep(1), _exit(kill(getppid(), SIGCONT));
      printf("%d", usleep(5000000));""",
}


@both_kinds
@pytest.mark.parametrize("call", UNFILTERED)
def test_a_filter_is_shown_this_call(simclock, call, kind):
    program = program_of(simclock, REFUSE + "int main(void) {" + UNFILTERED[call] + "}")
    assert output_of(simclock, {"kind": kind, "run": program}) == "-1"
