// churner MEGABYTES PERCENT_POOLED CHANGES TENTHS fills a file, and then rewrites so many of its blocks in each tenth
// of a second. Pooled blocks are the same in every guest. It checks what it reads, and at the end all of the file.
#include <fcntl.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/random.h>
#include <unistd.h>

enum { kBlock = 4096, kWords = kBlock / 8, kPooled = 2048 };

static uint64_t state;
static uint64_t* seeds;
static int file;

static uint64_t draw(uint64_t* from) {
  *from = *from * 6364136223846793005U + 1442695040888963407U;
  return *from ^ *from >> 31;
}

static void fill(uint64_t* words, uint64_t seed) {
  for (int at = 0; at < kWords; ++at) {
    words[at] = draw(&seed);
  }
}

static void change(long block, long percent_pooled) {
  uint64_t words[kWords];
  seeds[block] = (long)(draw(&state) % 100) < percent_pooled ? draw(&state) % kPooled : draw(&state);
  fill(words, seeds[block]);
  if (pwrite(file, words, kBlock, block * kBlock) != kBlock) {
    abort();
  }
}

static int is_wrong(long block) {
  uint64_t expected[kWords];
  uint64_t found[kWords];
  fill(expected, seeds[block]);
  return pread(file, found, kBlock, block * kBlock) != kBlock || memcmp(expected, found, kBlock) != 0;
}

int main(int argc, char** argv) {
  if (argc != 5 || getrandom(&state, sizeof state, 0) != sizeof state) {
    return 2;
  }
  const long blocks = strtol(argv[1], NULL, 10) * (1 << 20) / kBlock;
  const long percent_pooled = strtol(argv[2], NULL, 10);
  seeds = calloc(blocks, sizeof *seeds);
  file = open("/tmp/churned", O_RDWR | O_CREAT, 0600);
  for (long block = 0; block < blocks; ++block) {
    change(block, percent_pooled);
  }
  long wrong = 0;
  for (long tenths = strtol(argv[4], NULL, 10); tenths > 0; --tenths) {
    for (long changes = strtol(argv[3], NULL, 10); changes > 0; --changes) {
      change((long)(draw(&state) % blocks), percent_pooled);
      wrong += is_wrong((long)(draw(&state) % blocks));
    }
    fsync(file);
    usleep(100000);
  }
  for (long block = 0; block < blocks; ++block) {
    wrong += is_wrong(block);
  }
  printf("%ld wrong\n", wrong);
  return 0;
}
