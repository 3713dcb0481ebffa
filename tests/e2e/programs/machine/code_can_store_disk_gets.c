#include "host_shows_through.h"

char draw[] = {0x0f, 0xc7, 0xf0, 0xc3};  // rdrand %eax; ret
int main(void) {
  const int file = fileno(fopen("code", "w+"));
  int (*code)(void) = mmap(0, write(file, draw, 4), PROT_READ | PROT_WRITE | PROT_EXEC, MAP_SHARED, file, 0);
  printf("%x", code());
}
