// Steps through instructions that could tell of the host, by the trap flag and as a debugger, and prints where each
// step ends. With an argument it prints their answers instead: first with no steps, and then for each way of stepping.
#include <signal.h>
#include <stddef.h>
#include <stdio.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/ptrace.h>
#include <sys/user.h>
#include <sys/wait.h>
#include <ucontext.h>
#include <unistd.h>

enum { kTrapFlag = 0x100, kStatus = 6, kControl = 7, kEightBytesAndABreakpoint = 0xb0005 };

__attribute__((aligned(64), used)) unsigned char area[1 << 14];
__attribute__((used)) long answers[4];
extern char stepped[], broken[], stepped_end[];
static int shows_answers;

// One of them reaches into the second page, and the last is followed by a jump back to the first.
asm(".balign 4096; stepped: push %rbx; pushf; pushf; or %rdi, (%rsp); popf; jmp 1f;"
    "2: popf; stepped_end: pop %rbx; ret;"
    ".org stepped + 4094; 1: rdrand %rax; broken: rdseed %ax; rdtsc; rdtscp;"
    "mov $0x7b, %eax; lsl %eax, %eax; xor %ecx, %ecx; xgetbv; mov %rax, answers(%rip);"
    "mov $1, %eax; cpuid; mov %rax, answers+8(%rip); mov %rbx, answers+16(%rip);"
    "fxsave area+8192(%rip); mov $0xff, %eax; xor %edx, %edx; xsave area(%rip); xrstor area(%rip); xrstor area(%rip);"
    "jmp 2b");

static void show_step(size_t place, int code, long met) {
  if (!shows_answers && place - (size_t)stepped < 8192) {
    printf("%zu %d %lx\n", place - (size_t)stepped, code, met);
  }
}

static void run(long flags) {
  memset(area, 0xaa, sizeof area);
  memset(area + 512, 0, 64);
  ((void (*)(long))stepped)(flags);
  size_t saved = 8192;
  while (area[saved - 1] == 0xaa) {
    --saved;
  }
  if (shows_answers) {
    printf("%lx %lx %lx %zu %x %x\n", answers[0], answers[1], answers[2], saved, area[512], area[8192 + 30]);
  }
}

static void on_step(int number, siginfo_t* info, void* context) {
  (void)number;
  show_step(((ucontext_t*)context)->uc_mcontext.gregs[REG_RIP], info->si_code, 0);
}

static size_t place_of(int number) { return offsetof(struct user, u_debugreg) + number * sizeof(long); }

static void debug(int watches) {
  const pid_t child = fork();
  if (child == 0) {
    ptrace(PTRACE_TRACEME, 0, 0, 0);
    raise(SIGSTOP);
    run(0);
    _exit(0);
  }
  int status = 0;
  waitpid(child, &status, 0);
  ptrace(PTRACE_POKEUSER, child, place_of(0), stepped);
  ptrace(PTRACE_POKEUSER, child, place_of(kControl), 1);
  ptrace(PTRACE_CONT, child, 0, 0);
  waitpid(child, &status, 0);
  ptrace(PTRACE_POKEUSER, child, place_of(kControl), 0);
  ptrace(PTRACE_POKEUSER, child, place_of(0), &answers[0]);
  ptrace(PTRACE_POKEUSER, child, place_of(1), broken);
  ptrace(PTRACE_POKEUSER, child, place_of(kControl), watches ? kEightBytesAndABreakpoint : 0);
  struct user_regs_struct seen = {0};
  while (seen.rip != (size_t)stepped_end - 1 && ptrace(PTRACE_SINGLESTEP, child, 0, 0) == 0 &&
         waitpid(child, &status, 0) == child && WSTOPSIG(status) == SIGTRAP) {
    siginfo_t info;
    ptrace(PTRACE_GETSIGINFO, child, 0, &info);
    ptrace(PTRACE_GETREGS, child, 0, &seen);
    show_step(seen.rip, info.si_code, watches ? ptrace(PTRACE_PEEKUSER, child, place_of(kStatus), 0) & 0x400f : 0);
    if (seen.rip == (size_t)stepped + 1) {
      seen.rip = (size_t)stepped + 4094;  // Past the `popf`, which would take the debugger's flag for the program's.
      ptrace(PTRACE_SETREGS, child, 0, &seen);
    }
  }
  seen.rip = (size_t)stepped_end;
  ptrace(PTRACE_SETREGS, child, 0, &seen);
  ptrace(PTRACE_POKEUSER, child, place_of(kControl), 0);
  ptrace(PTRACE_CONT, child, 0, 0);
  waitpid(child, &status, 0);
  if (status != 0) {
    printf("status %d\n", status);
  }
}

int main(int count, char** words) {
  (void)words;
  shows_answers = count > 1;
  setbuf(stdout, NULL);
  sigaction(SIGTRAP, &(struct sigaction){.sa_sigaction = on_step, .sa_flags = SA_SIGINFO}, NULL);
  for (int is_writable = 0; is_writable < 2; ++is_writable) {
    mprotect(stepped, 8192, PROT_READ | PROT_EXEC | (is_writable ? PROT_WRITE : 0));
    run(0);
    run(kTrapFlag);
    debug(0);
    debug(1);
  }
}
