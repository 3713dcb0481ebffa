// Does the pieces of work that its arguments name, one after another, and prints the milliseconds that each took.
// A number is a mixture. `&` before a name starts it in another thread, again and again. `sleep` is not timed.

#include <pthread.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <time.h>
#include <unistd.h>

enum { kWords = 1 << 24, kFilled = 64 << 20, kRounds = 5000000, kSteps = 1000000 };

static volatile uint64_t* ring;
static char* filled;
static uint64_t place;

static void compute(long rounds) {
  for (uint64_t value = 1; rounds > 0; --rounds) {
    value = value * 6364136223846793005 + 1;
    __asm__ volatile("" : "+r"(value));
  }
}

static void walk(long steps) {
  uint64_t at = place;
  while (steps-- > 0) {
    at = ring[at];
  }
  place = at;
}

static void fill(size_t each) {
  for (char* next = filled; next < filled + kFilled;) {
    size_t left = each;
    __asm__ volatile("rep stosb" : "+D"(next), "+c"(left) : "a"(1) : "memory");
  }
}

static void work(const char* name) {
  if (strcmp(name, "compute") == 0) {
    compute(kRounds);
  } else if (strcmp(name, "walk") == 0) {
    walk(kSteps);
  } else if (strcmp(name, "fill") == 0) {
    fill(kFilled);
  } else if (strcmp(name, "fill-in-parts") == 0) {
    fill(64 << 10);
  } else {
    // As much as 20 of `compute` and one `walk`, in so many spells.
    for (long spells = strtol(name, NULL, 10), spell = 0; spell < spells; ++spell) {
      compute(20L * kRounds / spells);
      walk(kSteps / spells);
    }
  }
}

static void* repeat(void* name) {
  for (;;) {
    work(name);
  }
}

static double now(void) {
  struct timespec time;
  clock_gettime(CLOCK_MONOTONIC, &time);
  return (double)time.tv_sec * 1e3 + (double)time.tv_nsec / 1e6;
}

int main(int count, char** words) {
  const int flags = MAP_PRIVATE | MAP_ANONYMOUS | MAP_POPULATE;
  ring = mmap(NULL, kWords * sizeof *ring, PROT_READ | PROT_WRITE, flags, -1, 0);
  filled = mmap(NULL, kFilled, PROT_READ | PROT_WRITE, flags, -1, 0);
  for (uint64_t at = 0; at < kWords; ++at) {
    ring[at] = (at * 6364136223846793005 + 1442695040888963407) % kWords;
  }
  for (char** word = words + 1; word < words + count; ++word) {
    pthread_t thread;
    if (**word == '&') {
      pthread_create(&thread, NULL, repeat, *word + 1);
    } else if (strcmp(*word, "sleep") == 0) {
      usleep(20000);
    } else {
      const double began = now();
      work(*word);
      printf("%s %f\n", *word, now() - began);
    }
  }
  return 0;
}
