#pragma once

#include <fcntl.h>
#include <sys/mman.h>

#include "check.h"

#define PAGE 4096L
#define READ_WRITE (PROT_READ | PROT_WRITE)
#define ANONYMOUS (MAP_PRIVATE | MAP_ANONYMOUS)

static inline char* map_pages(long count) {
  char* memory = mmap(NULL, count * PAGE, READ_WRITE, ANONYMOUS, -1, 0);
  CHECK(memory != MAP_FAILED);
  return memory;
}

// Asks the kernel to copy from it.
static inline int is_readable(const void* address) {
  int ends[2];
  CHECK_EQ(pipe(ends), 0);
  const int readable = write(ends[1], address, 1) == 1;
  close(ends[0]);
  close(ends[1]);
  return readable;
}

// Page n is full of the letter 'a' + n.
static inline int lettered_file(const char* name, int pages) {
  const int file = open(name, O_RDWR | O_CREAT | O_TRUNC, 0600);
  char page[PAGE];
  for (int index = 0; index < pages; ++index) {
    for (int at = 0; at < PAGE; ++at) {
      page[at] = (char)('a' + index);
    }
    CHECK_EQ(write(file, page, PAGE), PAGE);
  }
  return file;
}
