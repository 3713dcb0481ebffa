// A program's own faults reach its handlers, beside trapped rdtsc, or kill it.
#include <setjmp.h>
#include <signal.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <ucontext.h>
#include <x86intrin.h>

#include "check.h"

static volatile char* page;
static sigjmp_buf escape;
static char alternate[1 << 16];

static void unprotect(int signal, siginfo_t* info, void* context) {
  (void)context;
  CHECK(signal == SIGSEGV && info->si_code == SEGV_ACCERR && info->si_addr == page + 5 && __rdtsc() > 0);
  CHECK_EQ(mprotect((void*)page, 4096, PROT_READ | PROT_WRITE), 0);
}

static void skip_instruction(int signal, siginfo_t* info, void* context) {
  greg_t* registers = ((ucontext_t*)context)->uc_mcontext.gregs;
  CHECK(signal == SIGILL && (greg_t)info->si_addr == registers[REG_RIP]);
  registers[REG_RIP] += 2;
  registers[REG_RAX] = 42;
}

static void leave_overflow(int signal, siginfo_t* info, void* context) {
  (void)info, (void)context;
  stack_t stack;
  CHECK(sigaltstack(NULL, &stack) == 0 && stack.ss_flags == SS_ONSTACK);
  CHECK((char*)&stack > alternate && (char*)&stack < alternate + sizeof alternate);
  siglongjmp(escape, signal);
}

static void handle(int signal, void (*handler)(int, siginfo_t*, void*)) {
  struct sigaction action = {.sa_sigaction = handler, .sa_flags = SA_SIGINFO | SA_ONSTACK | SA_RESETHAND};
  CHECK_EQ(sigaction(signal, &action, NULL), 0);
}

int main(void) {
  page = mmap(NULL, 4096, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  handle(SIGSEGV, unprotect);
  page[5] = 1;
  CHECK_EQ(page[5], 1);

  handle(SIGILL, skip_instruction);
  long value = 0;
  __asm__ volatile("ud2" : "+a"(value));
  CHECK_EQ(value, 42);

  CHECK_EQ(sigaltstack(&(stack_t){.ss_sp = alternate, .ss_size = sizeof alternate}, NULL), 0);
  CHECK_EQ(setrlimit(RLIMIT_STACK, &(struct rlimit){8 << 20, 8 << 20}), 0);
  handle(SIGSEGV, leave_overflow);
  if (sigsetjmp(escape, 1) == 0) {
    __asm__ volatile("1: sub $4000, %rsp; call 1b");
  }

  CHECK_EQ(setrlimit(RLIMIT_CORE, &(struct rlimit){0, 0}), 0);
  pid_t child = fork();
  if (child == 0) {
    munmap((void*)page, 4096);
    page[0] = 1;
  }
  CHECK_EQ(wait_for(child), 128 + SIGSEGV);
}
