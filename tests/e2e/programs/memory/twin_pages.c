// Keeps the two pages of the file `twins` in memory for two seconds, and then says whether each still has its bytes.
// They lie side by side in one process, and at one address in a parent and its child.
#include <fcntl.h>
#include <stdio.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/wait.h>
#include <unistd.h>

enum { kPage = 4096 };

static int has_twin(const char* page, int twins, int which) {
  char wanted[kPage];
  return pread(twins, wanted, kPage, which * kPage) == kPage && memcmp(page, wanted, kPage) == 0;
}

int main(void) {
  const int twins = open("twins", O_RDONLY);
  char* pages = mmap(NULL, 3 * kPage, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  char* forked = pages + 2 * kPage;
  if (pread(twins, pages, 2 * kPage, 0) != 2 * kPage) {
    return 1;
  }
  memcpy(forked, pages, kPage);
  const int is_child = fork() == 0;
  memcpy(forked, pages + is_child * kPage, kPage);
  for (int step = 0; step < 200; ++step) {
    usleep(10000);
  }
  wait(NULL);
  printf("%d %d %d\n", has_twin(pages, twins, 0), has_twin(pages + kPage, twins, 1), has_twin(forked, twins, is_child));
  return 0;
}
