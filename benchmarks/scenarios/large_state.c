// large_state KIND MEBIBYTES SHARE...: holds bytes that cannot be compressed. In each 100 ms it rewrites the next
// share of their pages, scattered evenly. It then checks them all. See ../large_state.py.
#include <fcntl.h>
#include <stdint.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/wait.h>
#include <time.h>
#include <unistd.h>

enum { kPage = 4096, kWords = kPage / 8, kRun = 64 };

static uint64_t mix(uint64_t word) {
  word = (word ^ word >> 30) * 0xbf58476d1ce4e5b9;
  return (word ^ word >> 27) * 0x94d049bb133111eb;
}

static void fill(uint64_t* page, uint64_t number, uint64_t version) {
  for (uint64_t word = 0; word < kWords; ++word) {
    page[word] = mix(version << 48 | number << 16 | word);
  }
}

static void await_step(long step) {
  const long milliseconds = 100010 + step * 100;
  const struct timespec until = {milliseconds / 1000, milliseconds % 1000 * 1000000};
  clock_nanosleep(CLOCK_MONOTONIC, TIMER_ABSTIME, &until, NULL);
}

int main(int count, char** words) {
  const char* kind = words[1];
  const long pages = strtol(words[2], NULL, 10) * 256;
  const int is_written = strcmp(kind, "file") == 0;
  const int file = is_written || strcmp(kind, "mapped") == 0 ? open(".", O_TMPFILE | O_RDWR, 0600) : -1;
  const int flags =
      (file >= 0 || strcmp(kind, "shared") == 0 ? MAP_SHARED : MAP_PRIVATE) | (file < 0 ? MAP_ANONYMOUS : 0);
  uint64_t* state = is_written ? NULL : mmap(NULL, pages * kPage, PROT_READ | PROT_WRITE, flags, file, 0);
  uint8_t* versions = mmap(NULL, pages, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  static uint64_t run[kRun * kWords];
  int failed = file >= 0 && ftruncate(file, pages * kPage) != 0;
  for (int step = 0; step + 3 < count; ++step) {
    await_step(step);
    const double share = strtod(words[step + 3], NULL);
    const long length = share < 1 ? 1 : kRun;
    for (long first = 0; first < pages && share > 0; first += length) {
      if (drand48() >= share) {
        continue;
      }
      for (long page = first; page < first + length; ++page) {
        fill(is_written ? &run[(page - first) * kWords] : &state[page * kWords], page, ++versions[page]);
      }
      failed |= is_written && pwrite(file, run, length * kPage, first * kPage) != length * kPage;
    }
    if (step == 0 && strcmp(kind, "forked") == 0 && fork() == 0) {
      break;
    }
  }
  await_step(count - 3);
  state = is_written ? mmap(NULL, pages * kPage, PROT_READ, flags, file, 0) : state;
  for (long page = 0; page < pages; ++page) {
    fill(run, page, versions[page]);
    failed |= memcmp(run, &state[page * kWords], kPage) != 0;
  }
  int status = 0;
  wait(&status);
  return failed || status != 0;
}
