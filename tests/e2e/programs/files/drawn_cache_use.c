// Threads use their own files in the folder `sound` in drawn ways, and compare each byte with a copy in memory. One
// more writes to the folder `other`, whose disk may be failing or slow. The arguments are a seed and the number of
// threads.
#include <fcntl.h>
#include <pthread.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/sendfile.h>
#include <unistd.h>

enum { PAGE = 4096, SIZE = 6 << 20, STEPS = 1200, MOST_THREADS = 8 };

#define CHECK(fact) ((fact) ? (void)0 : (printf("line %d: %s (%m)\n", __LINE__, #fact), exit(1)))

static size_t below(unsigned* seed, size_t end) { return rand_r(seed) % end; }

static size_t draw_length(unsigned* seed) {
  const size_t kind = below(seed, 100);
  return 1 + below(seed, kind < 50 ? 16 : kind < 90 ? 3 * PAGE : kind < 99 ? 80 * PAGE : SIZE / 2);
}

static void* use_file(void* number) {
  unsigned seed = (uintptr_t)number;
  char name[32];
  sprintf(name, "sound/%u", seed);
  const int file = open(name, O_RDWR | O_CREAT, 0600), sink = memfd_create("sink", 0);
  char *copy = malloc(SIZE), *got = malloc(SIZE);
  for (size_t at = 0; at < SIZE; at += PAGE) {
    memset(copy + at, rand_r(&seed), PAGE);
  }
  CHECK(write(file, copy, SIZE) == SIZE);
  char* view = mmap(NULL, SIZE, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
  for (int step = 0; step < STEPS; ++step) {
    const size_t length = draw_length(&seed);
    off_t at = below(&seed, SIZE - length), from = at;
    const int advice[] = {MADV_NORMAL, MADV_RANDOM, MADV_RANDOM, MADV_SEQUENTIAL, MADV_WILLNEED, MADV_DONTNEED};
    switch (below(&seed, 12)) {
      case 0:
        CHECK(pread(file, got, length, at) == length && memcmp(got, copy + at, length) == 0);
        break;
      case 1:
        CHECK(pwrite(file, memset(copy + at, step, length), length, at) == length);
        break;
      case 2:
        memcpy(view + at, memset(copy + at, step, length), length);
        break;
      case 3:
        CHECK(pwrite(sink, view + at, length, 0) == length);
        CHECK(pread(sink, got, length, 0) == length && memcmp(got, copy + at, length) == 0);
        break;
      case 4:
        CHECK(pwrite(sink, memset(copy + at, step, length), length, 0) == length);
        CHECK(pread(sink, view + at, length, 0) == length);
        break;
      case 5:
        CHECK(lseek(sink, 0, SEEK_SET) == 0 && sendfile(sink, file, &from, length) == length);
        CHECK(pread(sink, got, length, 0) == length && memcmp(got, copy + at, length) == 0);
        break;
      case 6:
        from = below(&seed, SIZE - length);
        memmove(view + at, view + from, length);
        memmove(copy + at, copy + from, length);
        break;
      case 7:
        CHECK(madvise(view, SIZE, advice[below(&seed, sizeof advice / sizeof *advice)]) == 0);
        break;
      case 8:
        CHECK(below(&seed, 8) == 0 ? fdatasync(file) == 0 : posix_fadvise(file, at, length, below(&seed, 5)) == 0);
        break;
      default:
        CHECK(memcmp(view + at, copy + at, length) == 0);
    }
  }
  CHECK(pread(file, got, SIZE, 0) == SIZE && memcmp(got, copy, SIZE) == 0);
  return NULL;
}

static void write_to_other_disk(void) {
  static char block[1 << 18];
  const int file = open("other/log", O_WRONLY | O_CREAT, 0600);
  for (int count = 0; count < 64; ++count) {
    write(file, block, sizeof block);
  }
}

int main(int count, char** words) {
  pthread_t threads[MOST_THREADS];
  if (fork() == 0) {
    write_to_other_disk();
    return 0;
  }
  for (int each = 0; each < atoi(words[2]); ++each) {
    pthread_create(&threads[each], NULL, use_file, (void*)(uintptr_t)(atoi(words[1]) * MOST_THREADS + each));
  }
  for (int each = 0; each < atoi(words[2]); ++each) {
    pthread_join(threads[each], NULL);
  }
  puts("right");
}
