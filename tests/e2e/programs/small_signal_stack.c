// For each size of alternate stack, prints how a program that takes a signal on it ends: 0 if all is well, 1 if the
// memory below the stack was overwritten, or the signal that killed it.
#include <signal.h>
#include <stdio.h>
#include <string.h>
#include <sys/wait.h>
#include <unistd.h>

enum { kBelow = 8192, kPattern = 7, kLeastEver = 2048 };

static void on_signal(int signal) { (void)signal; }

static int take_signal(size_t size, size_t misalignment) {
  _Alignas(64) static char memory[4 * kBelow];
  memset(memory, kPattern, sizeof memory);
  sigaltstack(&(stack_t){.ss_sp = memory + kBelow + misalignment, .ss_size = size}, NULL);
  sigaction(SIGUSR1, &(struct sigaction){.sa_handler = on_signal, .sa_flags = SA_ONSTACK}, NULL);
  raise(SIGUSR1);
  return strspn(memory, (char[]){kPattern, 0}) < kBelow + misalignment;
}

static void try(size_t size) {
  for (size_t misalignment = 0; misalignment < 16; ++misalignment) {
    if (fork() == 0) {
      _exit(take_signal(size, misalignment));
    }
    int status = 0;
    wait(&status);
    printf("%d ", WIFSIGNALED(status) ? WTERMSIG(status) : WEXITSTATUS(status));
  }
  puts("");
}

int main(void) {
  try(sysconf(_SC_MINSIGSTKSZ));
  try(kLeastEver);
}
