// two_files_in_turn KEPT OTHER STEPS SEED: appends so many random blocks to `kept` and to /tmp/other in turn, STEPS
// times. The blocks of `kept` are the same whatever the seed.
#include <fcntl.h>
#include <stdint.h>
#include <stdlib.h>
#include <unistd.h>

static void append(int file, uint64_t* state, int blocks) {
  for (uint64_t block[512]; blocks > 0; --blocks) {
    for (int word = 0; word < 512; ++word) {
      *state ^= *state << 13, *state ^= *state >> 7, *state ^= *state << 17;
      block[word] = *state * 0x2545F4914F6CDD1DULL;
    }
    if (write(file, block, sizeof block) != sizeof block) exit(1);
  }
}

int main(int count, char** words) {
  uint64_t for_kept = 1, for_other = (atoi(words[4]) ? atoi(words[4]) : 7) * 0x9E3779B97F4A7C15ULL;
  int kept = open("kept", O_WRONLY | O_CREAT, 0644), other = open("/tmp/other", O_WRONLY | O_CREAT, 0644);
  for (int step = atoi(words[3]); step > 0; --step) {
    append(kept, &for_kept, atoi(words[1]));
    append(other, &for_other, atoi(words[2]));
  }
  return 0;
}
