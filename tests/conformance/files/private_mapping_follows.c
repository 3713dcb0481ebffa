// A private mapping shows changes to its file, but in the pages that it has written to. The file here comes from the
// host.
#include <sys/mman.h>

#include "files.h"

enum { kPage = 4096, kSize = 3 * kPage };
static int file, go[2], done[2];

static char* map(int protection) {
  char* view = mmap(NULL, kSize, protection, MAP_PRIVATE, file, 0);
  CHECK(view != MAP_FAILED);
  return view;
}

static void put(char byte) {
  for (int page = 0; page < 3; ++page) {
    CHECK_EQ(pwrite(file, &byte, 1, page * kPage), 1);
  }
}

static void pass(int to, int from) {
  CHECK_EQ(write(to, "", 1), 1);
  CHECK_EQ(read(from, &(char){0}, 1), 1);
}

int main(void) {
  // A guest's writes never reach the host. On Linux it is a copy.
  CHECK(in_guest() || system("cp /usr/bin/env given") == 0);
  file = open_or_fail(in_guest() ? "/usr/bin/env" : "given", O_RDWR);
  CHECK(pipe(go) == 0 && pipe(done) == 0);
  char *readable = map(PROT_READ), *writable = map(PROT_READ | PROT_WRITE), *hidden = map(PROT_READ | PROT_WRITE);
  char* code = map(PROT_READ | PROT_EXEC);
  CHECK_EQ(madvise(map(PROT_READ), kSize, MADV_DONTFORK), 0);
  CHECK_EQ(readable[1], 'E');
  writable[kPage] = hidden[0] = 'p';
  CHECK_EQ(mprotect(hidden, kSize, PROT_NONE), 0);

  const pid_t child = fork();
  if (child == 0) {
    writable[2 * kPage] = 'c';
    pass(done[1], go[0]);
    CHECK(readable[0] == 'b' && writable[0] == 'b' && writable[kPage] == 'p' && writable[2 * kPage] == 'c');
    pass(done[1], go[0]);
    CHECK(writable[kPage] == 'd' && writable[2 * kPage] == 'd');
    _exit(0);
  }
  close(done[1]);
  CHECK_EQ(read(done[0], &(char){0}, 1), 1);
  put('a');
  CHECK(readable[0] == 'a' && readable[1] == 'E' && code[0] == 'a');
  sleep_ms(5);
  put('b');
  CHECK(writable[0] == 'b' && writable[kPage] == 'p' && writable[2 * kPage] == 'b');
  CHECK_EQ(mprotect(hidden, kSize, PROT_READ), 0);
  CHECK(hidden[0] == 'p' && hidden[kPage] == 'b');
  CHECK_EQ(madvise(hidden, kSize, MADV_DONTNEED), 0);
  CHECK_EQ(hidden[0], 'b');
  pass(go[1], done[0]);

  for (char value = 1; value < 3; ++value) {
    const char returns_value[] = {(char)0xb8, value, 0, 0, 0, (char)0xc3};
    CHECK_EQ(pwrite(file, returns_value, sizeof returns_value, 0), sizeof returns_value);
    CHECK_EQ(((int (*)(void))code)(), value);
  }

  // A truncation takes even the pages that were written to.
  CHECK_EQ(ftruncate(file, 0), 0);
  sleep_ms(5);
  put('d');
  CHECK_EQ(writable[kPage], 'd');
  CHECK_EQ(write(go[1], "", 1), 1);
  CHECK_EQ(wait_for(child), 0);
}
