// many_objects COUNT BYTES hashed|numbered: writes that many files of random bytes, as a store of objects does.
#include <fcntl.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

static uint64_t draw(void) {
  static uint64_t state = 88172645463325252;
  state ^= state << 13;
  state ^= state >> 7;
  return state ^= state << 17;
}

int main(int count, char** words) {
  static uint64_t bytes[1 << 14];
  const long size = atol(words[2]);
  for (long number = 0; number < atol(words[1]); ++number) {
    char name[32];
    sprintf(name, "%016lx", words[3][0] == 'h' ? draw() : number);
    for (long at = 0; at <= size / 8; ++at) {
      bytes[at] = draw();
    }
    const int file = open(name, O_CREAT | O_WRONLY, 0644);
    if (write(file, bytes, size) != size || close(file) != 0) {
      return 1;
    }
  }
  return 0;
}
