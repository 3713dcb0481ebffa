#include <stdio.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/shm.h>

int main(int count, char** words) {
  const size_t size = 100UL << 30;
  const int open = PROT_READ | PROT_WRITE, grows = strcmp(words[count - 1], "mremap") == 0;
  char* bytes = grows                            ? mmap(NULL, 4096, open, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0)
                : strcmp(words[1], "shmat") == 0 ? shmat(shmget(IPC_PRIVATE, size, 0600), NULL, 0)
                                                 : mmap(NULL, size, open, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  bytes[0] = 1;
  volatile char* all = grows ? mremap(bytes, 4096, size, MREMAP_MAYMOVE) : bytes;
  all[size - 1] = 2;
  printf("%d %d", all[0], all[size - 1]);
}
