#include <fcntl.h>
#include <stdio.h>
#include <sys/mman.h>
#include <unistd.h>
int main(void) {
  const int file = creat("code", 0644);
  write(file, "\x31\xc0\xc3", 3);  // xor eax, eax; ret
  close(file);
  int (*code)(void) = mmap(NULL, 4096, PROT_READ | PROT_EXEC, MAP_PRIVATE, open("code", O_RDONLY), 0);
  dprintf(1, "%d", code());
  truncate("code", 2);
  code();
}
