// Meets a watchpoint or a breakpoint in each kind of instruction that has a translation of its own, and prints what a
// debugger then sees. It does so in code that is writable, and in code that is not.
#include <signal.h>
#include <stddef.h>
#include <stdio.h>
#include <sys/mman.h>
#include <sys/ptrace.h>
#include <sys/user.h>
#include <sys/wait.h>
#include <unistd.h>

enum { kStatus = 6, kControl = 7, kAnyAccessToEightBytes = 0xb0001, kOthersOnExecution = 0x54, kRounds = 40 };

__attribute__((aligned(64), used)) long area[1 << 17];
extern char watched[], looped[], string[], emulated[], after_emulated[];

// The stack is moved so that calls and returns use the watched word, which is area[64].
asm(".balign 4096; watched: mov %rsp, %r8; lea area+512(%rip), %rdx; mov $11, %eax; mov $22, %ecx;"
    "mov %rax, (%rdx); nop; nop;"
    "add %rcx, area+512(%rip); jmp 1f; 1:"
    "cmp (%rdx), %rax; jne 2f; ud2; 2:"
    "lea 8(%rdx), %rsp; call 8f;"
    "lea 8f(%rip), %rsi; call *%rsi;"
    "call 9f; sub $16, %rsp;"
    "pushf; popf;"
    "mov %r8, %rsp; mov %rsi, (%rdx); call *(%rdx);"
    "lea 3f(%rip), %rsi; mov %rsi, (%rdx); jmp *area+512(%rip); ud2; 3:"
    "fld1; fstpl (%rdx); fnstenv -8(%rdx); fldenv -8(%rdx);"
    "mov $3, %ecx; looped: add %ecx, %eax; dec %ecx; jnz looped;"
    "lea 64(%rdx), %rdi; mov $900000, %ecx; string: rep stosb;"
    "emulated: rdtsc; after_emulated: mov $0, %eax;"
    "mov $30000, %ecx; 4: dec %ecx; jnz 4b;"
    "8: ret; 9: ret $16");

static size_t place_of(int number) { return offsetof(struct user, u_debugreg) + number * sizeof(long); }

static void set(pid_t child, int number, void* value) { ptrace(PTRACE_POKEUSER, child, place_of(number), value); }

static void follow(int protection) {
  const pid_t child = fork();
  if (child == 0) {
    mprotect(watched, 4096, protection);
    ptrace(PTRACE_TRACEME, 0, 0, 0);
    raise(SIGSTOP);
    for (int round = 0; round < kRounds; ++round) {
      asm volatile("sub $128, %%rsp; call watched; add $128, %%rsp" ::
                       : "rax", "rcx", "rdx", "rsi", "rdi", "r8", "memory");
    }
    _exit(0);
  }
  int status = 0;
  waitpid(child, &status, 0);
  set(child, 0, &area[64]);
  set(child, 1, looped);
  set(child, 2, string);
  set(child, 3, after_emulated);
  set(child, kControl, (void*)(kAnyAccessToEightBytes | kOthersOnExecution));
  while (ptrace(PTRACE_CONT, child, 0, 0) == 0 && waitpid(child, &status, 0) == child && WIFSTOPPED(status)) {
    siginfo_t info;
    struct user_regs_struct seen;
    ptrace(PTRACE_GETSIGINFO, child, 0, &info);
    ptrace(PTRACE_GETREGS, child, 0, &seen);
    const int has_moved = seen.rsp - (size_t)area < sizeof area;
    printf("signal %d code %d met %lx at %lld stack %lld rax %lld rcx %lld\n", info.si_signo, info.si_code,
           ptrace(PTRACE_PEEKUSER, child, place_of(kStatus), 0) & 0xf, seen.rip - (size_t)watched,
           seen.rsp - (has_moved ? (size_t)area : seen.r8), seen.rip == (size_t)after_emulated ? 0 : seen.rax,
           seen.rcx);
    if (info.si_signo != SIGTRAP) {
      kill(child, SIGKILL);
    }
  }
  printf("status %d\n", status);
}

int main(void) {
  follow(PROT_READ | PROT_EXEC);
  follow(PROT_READ | PROT_WRITE | PROT_EXEC);
}
