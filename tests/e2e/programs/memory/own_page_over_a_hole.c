#include <fcntl.h>
#include <stdio.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <unistd.h>
int main(void) {
  const int file = open("/dev/shm/pool", O_RDWR | O_CREAT, 0600);
  if (ftruncate(file, 4096) != 0) return 1;
  char* view = mmap(NULL, 4096, PROT_READ | PROT_WRITE, MAP_PRIVATE, file, 0);
  *(volatile char*)view = 7;
  struct stat status;
  if (fallocate(file, FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, 0, 4096) != 0) return 2;
  if (madvise(view, 4096, MADV_POPULATE_READ) != 0 || fstat(file, &status) != 0) return 3;
  printf("%ld", status.st_blocks);
}
