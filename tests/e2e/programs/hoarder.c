// Holds bytes that do not compress: hoarder MEMORY_MB FILE_MB LATER_FILE_MB. The last are written after 10 s.

#include <fcntl.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/random.h>
#include <unistd.h>

enum { kWordsInAMegabyte = 1 << 17 };

static uint64_t state;
static uint64_t block[kWordsInAMegabyte];

static void fill(uint64_t* words, size_t count) {
  for (size_t at = 0; at < count; ++at) {
    words[at] = state = state * 6364136223846793005U + (state >> 29) + 1;
  }
}

static void append(int file, long megabytes) {
  for (; megabytes > 0; --megabytes) {
    fill(block, kWordsInAMegabyte);
    if (write(file, block, sizeof block) != sizeof block) {
      abort();
    }
  }
}

int main(int argc, char** argv) {
  if (argc != 4 || getrandom(&state, sizeof state, 0) != sizeof state) {
    return 2;
  }
  const size_t words = strtol(argv[1], NULL, 10) * kWordsInAMegabyte + 1;
  uint64_t* held = malloc(words * sizeof *held);
  fill(held, words);
  const int file = open("/tmp/hoard", O_RDWR | O_CREAT, 0600);
  append(file, strtol(argv[2], NULL, 10));
  for (int tenth = 0; tenth < 100; ++tenth) {
    printf("%d\n", tenth);
    fflush(stdout);
    usleep(100000);
  }
  append(file, strtol(argv[3], NULL, 10));
  uint64_t sum = 0;
  for (size_t at = 0; at < words; at += 512) {
    sum = sum * 31 + held[at];
  }
  lseek(file, 0, SEEK_SET);
  while (read(file, block, sizeof block) > 0) {
    sum = sum * 31 + block[0];
  }
  printf("%lx\n", sum);
  free(held);
  return unlink("/tmp/hoard");
}
