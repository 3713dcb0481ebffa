// An offset in a folder stays good while names come and go: those that stay are listed just once.
#include <dirent.h>

#include "chance.h"
#include "files.h"

enum { kNames = 200, kFirstNumber = 100 };

static void set_file(int number, int exists) {
  char path[32];
  snprintf(path, sizeof path, "folder/%d", number);
  CHECK_EQ(exists ? mknod(path, S_IFREG | 0644, 0) : unlink(path), 0);
}

static void set_descriptor(int number, int exists) { CHECK((exists ? dup2(2, number) : close(number)) >= 0); }

// Gives the offset at which to go on, or 0 at the end.
static off_t read_page(int folder, int* seen) {
  _Alignas(struct dirent64) char page[512];
  const ssize_t size = getdents64(folder, page, 32 + below(sizeof page - 32));
  CHECK(size >= 0);
  off_t offset = 0;
  for (ssize_t at = 0; at < size;) {
    const struct dirent64* entry = (const struct dirent64*)(page + at);
    const long number = strtol(entry->d_name, NULL, 10) - kFirstNumber;
    if (number >= 0 && number < kNames) {
      ++seen[number];
    }
    offset = entry->d_off;
    at += entry->d_reclen;
  }
  return offset;
}

static void check_listing(const char* path, void (*set)(int, int)) {
  int exists[kNames], has_changed[kNames] = {0}, seen[kNames] = {0};
  const int share = 1 + below(9);
  for (int each = 0; each < kNames; ++each) {
    exists[each] = below(10) < share;
    if (exists[each]) {
      set(kFirstNumber + each, 1);
    }
  }
  int folder = open_or_fail(path, O_RDONLY);
  for (off_t offset = 0; (offset = read_page(folder, seen)) != 0;) {
    for (int changes = below(8); changes > 0; --changes) {
      const int each = below(kNames);
      has_changed[each] = 1;
      set(kFirstNumber + each, exists[each] ^= 1);
    }
    if (below(2) != 0) {
      close(folder);
      folder = open_or_fail(path, O_RDONLY);
    }
    CHECK_EQ(lseek(folder, offset, SEEK_SET), offset);
  }
  close(folder);
  for (int each = 0; each < kNames; ++each) {
    CHECK(has_changed[each] || seen[each] == exists[each]);
    if (exists[each]) {
      set(kFirstNumber + each, 0);
    }
  }
}

int main(int count, char** words) {
  seed_from(count, words);
  CHECK_EQ(mkdir("folder", 0755), 0);
  for (int round = 0; round < 5; ++round) {
    check_listing("folder", set_file);
    check_listing("/proc/self/fd", set_descriptor);
  }
}
