// Reads each page of the ranges that it is given as pairs, and prints the first of each that does not fault.
#include <setjmp.h>
#include <signal.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>

enum { kPage = 4096 };

static sigjmp_buf back;

static void on_fault(int number) { siglongjmp(back, number); }

static int is_readable(uint64_t address) {
  if (sigsetjmp(back, 1) != 0) {
    return 0;
  }
  (void)*(volatile char*)address;
  return 1;
}

int main(int count, char** words) {
  signal(SIGSEGV, on_fault);
  for (int each = 1; each + 1 < count; each += 2) {
    for (uint64_t page = strtoull(words[each], NULL, 0); page < strtoull(words[each + 1], NULL, 0); page += kPage) {
      if (is_readable(page)) {
        printf("%#lx ", page);
        break;
      }
    }
  }
  printf("done");
}
