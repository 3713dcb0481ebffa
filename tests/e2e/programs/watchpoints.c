// Watches a child's stores and one of its functions, as a debugger does.
#include <errno.h>
#include <signal.h>
#include <stddef.h>
#include <stdio.h>
#include <sys/ptrace.h>
#include <sys/user.h>
#include <sys/wait.h>
#include <unistd.h>

enum { kStatus = 6, kControl = 7, kStoresOfEightBytes = 0x90001, kSecondOnExecution = 0x4 };
enum { kThirdOffAndImpossible = 0xc000000 };  // It runs eight bytes. Linux minds that only once it has an address.

static volatile long watched;

__attribute__((noinline)) static void called(void) { asm volatile(""); }

static size_t place_of(int number) { return offsetof(struct user, u_debugreg) + number * sizeof(long); }

static long set(pid_t child, int number, long value) { return ptrace(PTRACE_POKEUSER, child, place_of(number), value); }

int main(void) {
  const pid_t child = fork();
  if (child == 0) {
    ptrace(PTRACE_TRACEME, 0, 0, 0);
    raise(SIGSTOP);
    watched = 1;
    getppid();
    watched = watched + 1;
    called();
    _exit(0);
  }
  int status = 0;
  waitpid(child, &status, 0);
  set(child, 0, (long)&watched);
  set(child, 1, (long)called);
  set(child, kControl, kStoresOfEightBytes | kSecondOnExecution | kThirdOffAndImpossible);
  printf("unaligned %d\n", set(child, 0, (long)&watched + 1) == -1 && errno == EINVAL);
  while (ptrace(PTRACE_CONT, child, 0, 0) == 0 && waitpid(child, &status, 0) == child && WIFSTOPPED(status)) {
    siginfo_t info;
    ptrace(PTRACE_GETSIGINFO, child, 0, &info);
    printf("signal %d code %d met %ld value %ld\n", info.si_signo, info.si_code,
           ptrace(PTRACE_PEEKUSER, child, place_of(kStatus), 0) & 0xf, ptrace(PTRACE_PEEKDATA, child, &watched, 0));
  }
  return status;
}
