// Uses more pages than a host lets a process map one by one, in an order that keeps them apart, and then forks.
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/wait.h>
#include <unistd.h>

enum { kPage = 4096, kPages = 70000 };

static volatile char* memory;

static void on_fault(int signal) {
  (void)signal;
  _exit(write(STDOUT_FILENO, "protected\n", 10) != 10);
}

static long count_marks(void) {
  long marks = 0;
  for (long page = 0; page < kPages; ++page) {
    marks += memory[page * 2 * kPage] == (char)page;
  }
  return marks;
}

int main(void) {
  memory = mmap(NULL, 2L * kPages * kPage, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
  for (long page = 0; page < kPages; ++page) {
    memory[page * 2 * kPage] = (char)page;
  }
  if (fork() == 0) {
    memory[0] = 1;
    printf("child %ld\n", count_marks());
    return 0;
  }
  wait(NULL);
  mprotect((char*)memory, kPage, PROT_READ);
  printf("parent %ld\n", count_marks());
  fflush(stdout);
  signal(SIGSEGV, on_fault);
  memory[0] = 1;
  return 1;
}
