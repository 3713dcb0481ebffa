#include "translation_shows.h"

static void use_x87(int number) { asm volatile("fldz; fstp %st"); }
static int is_last(char* place) {
  unsigned wide[7];
  unsigned short narrow[7];
  asm volatile("fnstenv %0; fnstenvs %1" : "=m"(wide), "=m"(narrow));
  return wide[3] == (unsigned)(long)place && narrow[3] == (unsigned short)(long)place;
}
int main(void) {
  char* last;
  signal(SIGUSR1, use_x87);
  signal(SIGCHLD, use_x87);
  asm volatile("lea 1f(%%rip), %0; 1: fld1" : "=r"(last));
  raise(SIGUSR1);
  if (fork() == 0) {
    const int has_inherited = is_last(last);
    use_x87(0);
    _exit(has_inherited);
  }
  int status;
  extern int wait(int*);
  wait(&status);
  printf("%d", status == 1 << 8 && is_last(last));
}
