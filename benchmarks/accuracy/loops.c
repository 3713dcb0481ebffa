// Loops whose cost lies in their data and not in their instructions. Usage: loops KIND SIZE ROUNDS

#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

static uint64_t state = 88172645463325252;

static uint64_t next_random(void) {
  state ^= state << 13;
  state ^= state >> 7;
  return state ^= state << 17;
}

static int compare(const void* left, const void* right) {
  return (*(const uint64_t*)left > *(const uint64_t*)right) - (*(const uint64_t*)left < *(const uint64_t*)right);
}

// Each load waits for the last. `size` is a power of two, so that the steps make one cycle through all the words.
static uint64_t chase(uint64_t* words, size_t size, long rounds) {
  for (size_t at = 0; at < size; ++at) {
    words[at] = (at * 6364136223846793005 + 1442695040888963407) % size;
  }
  uint64_t at = 0;
  while (rounds-- > 0) {
    at = words[at];
  }
  return at;
}

static uint64_t scatter(uint64_t* words, size_t size, long rounds) {
  while (rounds-- > 0) {
    ++words[next_random() & (size - 1)];
  }
  return words[0];
}

static uint64_t sort(uint64_t* words, size_t size, long rounds) {
  while (rounds-- > 0) {
    for (size_t at = 0; at < size; ++at) {
      words[at] = next_random();
    }
    qsort(words, size, sizeof *words, compare);
  }
  return words[0];
}

static uint64_t stream(uint64_t* words, size_t size, long rounds) {
  while (rounds-- > 0) {
    for (size_t at = 0; at < size; ++at) {
      words[at] += at;
    }
  }
  return words[size / 2];
}

static uint64_t divide(uint64_t* words, size_t size, long rounds) {
  while (rounds-- > 0) {
    words[0] = (words[0] + state) / (size + rounds % 2);
  }
  return words[0];
}

int main(int count, char** arguments) {
  static const struct {
    const char* name;
    uint64_t (*run)(uint64_t*, size_t, long);
  } kLoops[] = {{"chase", chase}, {"scatter", scatter}, {"sort", sort}, {"stream", stream}, {"divide", divide}};
  for (size_t loop = 0; count == 4 && loop < sizeof kLoops / sizeof *kLoops; ++loop) {
    if (strcmp(arguments[1], kLoops[loop].name) == 0) {
      const size_t size = strtoul(arguments[2], NULL, 0);
      uint64_t* words = calloc(size, sizeof *words);
      printf("%lu\n", kLoops[loop].run(words, size, strtol(arguments[3], NULL, 0)));
      free(words);
      return 0;
    }
  }
  return 2;
}
