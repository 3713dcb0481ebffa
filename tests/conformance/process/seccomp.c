// Filters on system calls: what they compute, each of their answers, and who inherits them.

#include <linux/audit.h>
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <pthread.h>
#include <stddef.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <ucontext.h>

#include "check.h"

#define STEPS(...) ((struct sock_filter[]){__VA_ARGS__})
#define PROGRAM(...) (&(struct sock_fprog){sizeof STEPS(__VA_ARGS__) / sizeof(struct sock_filter), STEPS(__VA_ARGS__)})
#define INSTALL(flags, ...) syscall(SYS_seccomp, SECCOMP_SET_MODE_FILTER, flags, PROGRAM(__VA_ARGS__))
#define LOAD(field) BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(struct seccomp_data, field))
#define RETURN(answer) BPF_STMT(BPF_RET | BPF_K, answer)
#define ONLY(number) LOAD(nr), BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, number, 1, 0), RETURN(SECCOMP_RET_ALLOW)
#define ALU(operation, k) BPF_STMT(BPF_ALU | (operation), k)

static void answer(int number, uint32_t action) { CHECK_EQ(INSTALL(0, ONLY(number), RETURN(action)), 0); }

static int status_of(void (*act)(void)) {
  const pid_t child = fork();
  if (child == 0) {
    act();
    _exit(0);
  }
  int status = 0;
  CHECK_EQ(waitpid(child, &status, 0), child);
  return WIFSIGNALED(status) ? -WTERMSIG(status) : WEXITSTATUS(status);
}

static void bad_programs(void) {
  CHECK_ERRNO(INSTALL(0, LOAD(nr)), EINVAL);
  CHECK_ERRNO(INSTALL(1 << 20, RETURN(0)), EINVAL);
  CHECK_ERRNO(syscall(SYS_seccomp, SECCOMP_SET_MODE_FILTER, 0, NULL), EFAULT);
  const struct sock_filter bad[] = {BPF_STMT(BPF_LD | BPF_ABS, 2),
                                    BPF_STMT(BPF_LD | BPF_ABS, 64),
                                    BPF_STMT(BPF_LD | BPF_B | BPF_ABS, 0),
                                    BPF_STMT(BPF_LD | BPF_MEM, 0),
                                    BPF_STMT(BPF_ST, 16),
                                    ALU(BPF_DIV, 0),
                                    ALU(BPF_MOD, 3),
                                    ALU(BPF_LSH, 32),
                                    BPF_STMT(BPF_JMP | BPF_JA, 1),
                                    BPF_STMT(BPF_JMP | BPF_JA, UINT32_MAX),
                                    BPF_JUMP(BPF_JMP | BPF_JEQ, 0, 0, 1),
                                    BPF_STMT(BPF_RET | BPF_X, 0),
                                    BPF_STMT(0x104, 0)};
  for (size_t index = 0; index < sizeof bad / sizeof *bad; ++index) {
    CHECK_ERRNO(INSTALL(0, bad[index], RETURN(0)), EINVAL);
  }
  CHECK_ERRNO(
      INSTALL(0, BPF_JUMP(BPF_JMP | BPF_JEQ, 0, 0, 1), BPF_STMT(BPF_ST, 1), BPF_STMT(BPF_LD | BPF_MEM, 1), RETURN(0)),
      EINVAL);
  int filters = 0;
  while (filters < 9000 && INSTALL(0, RETURN(SECCOMP_RET_ALLOW)) == 0) {
    ++filters;
  }
  CHECK(filters > 1000 && filters < 9000 && errno == ENOMEM);
}

static void computing(void) {
  CHECK_EQ(
      INSTALL(0, ONLY(SYS_getpgid), LOAD(args[5]), BPF_STMT(BPF_ST, 3), LOAD(args[0]), BPF_STMT(BPF_LDX | BPF_MEM, 3),
              ALU(BPF_DIV | BPF_X, 0), ALU(BPF_MUL, 7), ALU(BPF_NEG, 0), ALU(BPF_ADD, 100), ALU(BPF_LSH, 3),
              ALU(BPF_RSH, 1), ALU(BPF_XOR, 5), ALU(BPF_SUB | BPF_X, 0), BPF_STMT(BPF_MISC | BPF_TAX, 0),
              BPF_STMT(BPF_LD | BPF_LEN, 0), BPF_JUMP(BPF_JMP | BPF_JGT | BPF_X, 0, 2, 0),
              BPF_JUMP(BPF_JMP | BPF_JSET, 64, 0, 1), BPF_STMT(BPF_MISC | BPF_TXA, 0), ALU(BPF_AND, 0xfff),
              ALU(BPF_OR, SECCOMP_RET_ERRNO), BPF_STMT(BPF_RET | BPF_A, 0)),
      0);
  CHECK_ERRNO(syscall(SYS_getpgid, 12, 0, 0, 0, 0, 4), (((100 - 21) * 4) ^ 5) - 4);
  CHECK_ERRNO(syscall(SYS_getpgid, 56, 0, 0, 0, 0, 4), 64);
  syscall(SYS_getpgid, 1, 0, 0, 0, 0, 0);  // A division by zero kills.
}

static void on_trap(int signal, siginfo_t* info, void* context) {
  greg_t* registers = ((ucontext_t*)context)->uc_mcontext.gregs;
  CHECK(signal == SIGSYS && info->si_code == 1 && info->si_errno == 7 && info->si_arch == AUDIT_ARCH_X86_64);
  CHECK(info->si_syscall == SYS_getppid && registers[REG_RAX] == SYS_getppid);
  CHECK_EQ(info->si_call_addr, registers[REG_RIP]);
  registers[REG_RAX] = 42;
}

static void answers(void) {
  answer(SYS_getsid, SECCOMP_RET_ERRNO | EACCES);
  answer(SYS_getsid, SECCOMP_RET_ERRNO | EPERM);
  answer(SYS_getsid, SECCOMP_RET_TRACE);
  answer(SYS_getpgid, SECCOMP_RET_TRACE);
  answer(SYS_gettid, SECCOMP_RET_LOG);
  answer(SYS_clock_gettime, SECCOMP_RET_ERRNO | EIO);
  answer(SYS_getppid, SECCOMP_RET_TRAP | 7);
  sigaction(SIGSYS, &(struct sigaction){.sa_sigaction = on_trap, .sa_flags = SA_SIGINFO}, NULL);
  for (int round = 0; round < 20; ++round) {
    CHECK_ERRNO(getsid(0), EPERM);
    CHECK_ERRNO(getpgid(0), ENOSYS);
    CHECK_EQ(gettid(), getpid());
    CHECK_EQ(getppid(), 42);
    CHECK_ERRNO(syscall(SYS_clock_gettime, CLOCK_MONOTONIC, &(struct timespec){0}), EIO);
  }
  CHECK_EQ(prctl(PR_GET_SECCOMP), SECCOMP_MODE_FILTER);
  execl("/proc/self/exe", "seccomp", "again", NULL);
  _exit(2);
}

static void* die(void* action) {
  answer(SYS_getppid, *(uint32_t*)action);
  getppid();
  _exit(3);
}

static void kill_in_a_thread(uint32_t action) {
  pthread_t thread;
  sigaction(SIGSYS, &(struct sigaction){.sa_sigaction = on_trap, .sa_flags = SA_SIGINFO}, NULL);
  pthread_create(&thread, NULL, die, &action);
  pthread_join(thread, NULL);
  CHECK(getppid() > 0);
}

static void killing_a_thread(void) { kill_in_a_thread(SECCOMP_RET_KILL_THREAD); }
static void killing_the_process(void) { kill_in_a_thread(SECCOMP_RET_KILL_PROCESS); }

static pthread_barrier_t barrier;

static void* sibling(void* unused) {
  pthread_barrier_wait(&barrier);
  CHECK_ERRNO(getsid(0), EIO);
  answer(SYS_getpgid, SECCOMP_RET_ERRNO | EIO);
  pthread_barrier_wait(&barrier);
  pthread_barrier_wait(&barrier);
  return unused;
}

static void all_threads(void) {
  pthread_t thread;
  pthread_barrier_init(&barrier, NULL, 2);
  pthread_create(&thread, NULL, sibling, NULL);
  CHECK_EQ(INSTALL(SECCOMP_FILTER_FLAG_TSYNC, ONLY(SYS_getsid), RETURN(SECCOMP_RET_ERRNO | EIO)), 0);
  pthread_barrier_wait(&barrier);
  pthread_barrier_wait(&barrier);
  CHECK(getpgid(0) >= 0);
  CHECK(INSTALL(SECCOMP_FILTER_FLAG_TSYNC, RETURN(SECCOMP_RET_KILL_PROCESS)) > 0);
  pthread_barrier_wait(&barrier);
  pthread_join(thread, NULL);
}

int main(int count, char** arguments) {
  if (count > 1 && strcmp(arguments[1], "again") == 0) {
    CHECK_ERRNO(getsid(0), EPERM);
    return 0;
  }
  setrlimit(RLIMIT_CORE, &(struct rlimit){0, 0});
  if (geteuid() != 0 && prctl(PR_GET_NO_NEW_PRIVS, 0, 0, 0, 0) == 0) {
    CHECK_ERRNO(INSTALL(0, RETURN(SECCOMP_RET_ALLOW)), EACCES);
  }
  CHECK_EQ(prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0), 0);
  CHECK_EQ(status_of(bad_programs), 0);
  CHECK_EQ(status_of(computing), -SIGSYS);
  CHECK_EQ(status_of(answers), 0);
  CHECK_EQ(status_of(killing_a_thread), 0);
  CHECK_EQ(status_of(killing_the_process), -SIGSYS);
  CHECK_EQ(status_of(all_threads), 0);
}
