// x86_corners CASE: prints what happens in a corner of Linux that is written anew for each kind of CPU.
#include <asm/prctl.h>
#include <errno.h>
#include <sched.h>
#include <signal.h>
#include <stddef.h>
#include <stdio.h>
#include <string.h>
#include <sys/ptrace.h>
#include <sys/syscall.h>
#include <sys/user.h>
#include <sys/wait.h>
#include <ucontext.h>
#include <unistd.h>

enum { AUTODISARM = 1 << 31, CARRY = 1 };
extern char interrupt[];
static char other_stack[1 << 16];

static void catch_with(int signal, void (*handler)(int, siginfo_t*, void*)) {
  sigaction(signal, &(struct sigaction){.sa_sigaction = handler, .sa_flags = SA_SIGINFO | SA_ONSTACK}, NULL);
}

static void tell_stack(int signal, siginfo_t* info, void* context) {
  printf("%d ", (size_t)((char*)context - other_stack) < sizeof other_stack);
}

static void drop_vectors(int signal, siginfo_t* info, void* context) {
  ((ucontext_t*)context)->uc_mcontext.fpregs = NULL;
}

static void spoil_vectors(int signal, siginfo_t* info, void* context) {
  ((ucontext_t*)context)->uc_mcontext.fpregs->mxcsr = -1;
}

static void say_caught(int signal, siginfo_t* info, void* context) {
  dprintf(1, "caught %d", signal);
  _exit(0);
}

static void tell_fault(int signal, siginfo_t* info, void* context) {
  const greg_t* registers = ((ucontext_t*)context)->uc_mcontext.gregs;
  dprintf(1, "fault %d %lld %#llx %d %lld", info->si_code, registers[REG_TRAPNO], registers[REG_ERR],
          registers[REG_RIP] == (greg_t)interrupt, registers[REG_RAX]);
  _exit(0);
}

// It stops with the carry set, and exits with the carry that it has afterwards.
static pid_t stopped_child(void) {
  const pid_t child = fork();
  if (child == 0) {
    char carry;
    ptrace(PTRACE_TRACEME, 0, 0, 0);
    asm volatile("stc; int3; setc %0" : "=r"(carry));
    _exit(carry);
  }
  wait(NULL);
  return child;
}

static int end_of(pid_t child) {
  int status;
  ptrace(PTRACE_CONT, child, 0, 0);
  wait(&status);
  return status;
}

int main(int count, char** words) {
  const char* name = words[1];
  struct user_regs_struct registers;
  if (strcmp(name, "other_stack") == 0) {
    sigaltstack(&(stack_t){other_stack, AUTODISARM, sizeof other_stack}, NULL);
    catch_with(SIGUSR1, tell_stack);
    raise(SIGUSR1);
    raise(SIGUSR1);
  } else if (strcmp(name, "no_vectors") == 0) {
    __builtin_ia32_ldmxcsr(0x7f80);
    catch_with(SIGUSR1, drop_vectors);
    raise(SIGUSR1);
    printf("%#x", __builtin_ia32_stmxcsr());
  } else if (strcmp(name, "impossible_vectors") == 0) {
    catch_with(SIGSEGV, say_caught);
    catch_with(SIGUSR1, spoil_vectors);
    raise(SIGUSR1);
  } else if (strcmp(name, "no_way_back") == 0) {
    catch_with(SIGSEGV, say_caught);
    syscall(SYS_rt_sigaction, SIGUSR1, (void* [4]){say_caught}, NULL, 8);
    raise(SIGUSR1);
  } else if (strcmp(name, "impossible_stack") == 0) {
    sigaltstack(&(stack_t){(void*)(1L << 62), 0, sizeof other_stack}, NULL);
    sigaction(SIGSEGV, &(struct sigaction){.sa_sigaction = say_caught, .sa_flags = SA_SIGINFO}, NULL);
    catch_with(SIGUSR1, say_caught);
    raise(SIGUSR1);
  } else if (strcmp(name, "end_of_exec") == 0) {
    if (fork() == 0) {
      ptrace(PTRACE_TRACEME, 0, 0, 0);
      execl(words[0], words[0], "nothing", NULL);
    }
    const pid_t child = wait(NULL);
    ptrace(PTRACE_GETREGS, child, 0, &registers);
    printf("%lld %d", registers.orig_rax, end_of(child));
  } else if (strcmp(name, "no_code_segment") == 0) {
    const pid_t child = stopped_child();
    const int error = ptrace(PTRACE_POKEUSER, child, offsetof(struct user, regs.cs), 0) < 0 ? errno : 0;
    printf("%d %d", error, end_of(child));
  } else if (strcmp(name, "impossible_base_of_child") == 0) {
    printf("%d", syscall(SYS_clone, CLONE_SETTLS | SIGCHLD, 0, 0, 0, 1L << 62) < 0 ? errno : 0);
  } else if (strcmp(name, "impossible_base") == 0) {
    printf("%d", syscall(SYS_arch_prctl, ARCH_SET_GS, 1L << 62) < 0 ? errno : 0);
  } else if (strcmp(name, "cleared_flag") == 0) {
    const pid_t child = stopped_child();
    ptrace(PTRACE_GETREGS, child, 0, &registers);
    registers.eflags &= ~CARRY;
    ptrace(PTRACE_SETREGS, child, 0, &registers);
    printf("%d", end_of(child));
  } else if (strcmp(name, "childs_base") == 0) {
    const pid_t child = stopped_child();
    ptrace(PTRACE_ARCH_PRCTL, child, 4096, ARCH_SET_GS);
    ptrace(PTRACE_GETREGS, child, 0, &registers);
    printf("%llu %d", registers.gs_base, end_of(child));
  } else if (strcmp(name, "half_a_register") == 0) {
    const pid_t child = stopped_child();
    const int error = ptrace(PTRACE_POKEUSER, child, offsetof(struct user, regs.rax) + 4, 0) < 0 ? errno : 0;
    printf("%d %d", error, end_of(child));
  } else if (strcmp(name, "call_of_32_bits") == 0) {
    long number = 20;
    catch_with(SIGSEGV, tell_fault);
    asm volatile("interrupt: int $0x80" : "+a"(number));
    printf("returned %ld", number);
  }
}
