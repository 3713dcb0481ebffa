// Strict mode forbids rdtsc to its own thread alone, also at a site that others have used.
#include <linux/seccomp.h>
#include <pthread.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <ucontext.h>

#include "check.h"

asm("read_counter: .fill 8, 1, 0x90; site: rdtsc; shl $32, %rdx; or %rdx, %rax; ret; .fill 16, 1, 0x90");
uint64_t read_counter(void);
extern char site[];

static volatile greg_t faulted_at;

static void on_fault(int number, siginfo_t* info, void* context) {
  faulted_at = number == SIGSEGV && info->si_code == SI_KERNEL ? ((ucontext_t*)context)->uc_mcontext.gregs[REG_RIP] : 1;
  syscall(SYS_exit, 0);
}

static void* be_strict(void* unused) {
  CHECK_EQ(prctl(PR_SET_SECCOMP, SECCOMP_MODE_STRICT), 0);
  read_counter();
  syscall(SYS_exit, 0);
  return unused;
}

int main(void) {
  // A container's own filter rules strict mode out.
  if (prctl(PR_GET_SECCOMP) != SECCOMP_MODE_DISABLED) {
    return in_guest();
  }
  CHECK_EQ(sigaction(SIGSEGV, &(struct sigaction){.sa_sigaction = on_fault, .sa_flags = SA_SIGINFO}, NULL), 0);
  for (int round = 0; round < 2; ++round) {
    pthread_t thread;
    faulted_at = 0;
    CHECK(pthread_create(&thread, NULL, be_strict, NULL) == 0 && pthread_join(thread, NULL) == 0);
    CHECK_EQ(faulted_at, site);
    for (int read = 0; read < 100; ++read) {
      CHECK(read_counter() > 0);
    }
  }
}
