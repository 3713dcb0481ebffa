#include <signal.h>
#include <stdio.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/sysinfo.h>
#include <time.h>
#include <unistd.h>
static void exhaust(void) {
  char* ballast = mmap(NULL, 64 << 20, PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
  const pid_t self = getpid();
  struct sysinfo system;
  sighold(SIGRTMIN);
  setrlimit(RLIMIT_SIGPENDING, &(struct rlimit){RLIM_INFINITY, RLIM_INFINITY});
  for (; sysinfo(&system) == 0 && system.freeram > 1 << 20; ballast += 4096) *ballast = 1;
  for (int turn = 0; turn < 5; ++turn, usleep(10000))
    while (sigqueue(self, SIGRTMIN, (union sigval){0}) == 0) continue;
  sleep(99);
}
int main(void) {
  const time_t began = time(NULL);
  if (fork() == 0) exhaust();
  sleep(5);
  printf("%ld", time(NULL) - began);
}
