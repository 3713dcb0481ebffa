// Draws calls on a few files of its own, of which most are refused. Those must leave all as it was.
#include <mqueue.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/sendfile.h>
#include <sys/xattr.h>

#include "chance.h"
#include "files.h"

enum { kLimit = 20000, kFiles = 5, kKinds = 14 };
static const char* const kNames[] = {"a", "b", "c", "folder", "folder/d", "a/", "c/", "none/e"};
static int files[kFiles];
static uint64_t sum;

static void add(const void* bytes, ssize_t size) {
  for (ssize_t at = 0; at < size; ++at) {
    sum = sum * 1000003 + ((const unsigned char*)bytes)[at];
  }
}

static void add_status(struct stat status) {
  const long facts[] = {(long)status.st_ino, status.st_mode, (long)status.st_nlink, status.st_size};
  add(facts, sizeof facts);
}

static uint64_t state(void) {
  static char bytes[kLimit];
  sum = 0;
  for (int each = 0; each < kFiles; ++each) {
    const off_t position = lseek(files[each], 0, SEEK_CUR);
    add(&position, sizeof position);
    add_status(status_of_fd(files[each]));
    add(bytes, pread(files[each], bytes, sizeof bytes, 0));
    add(bytes, fgetxattr(files[each], "user.x", bytes, sizeof bytes));
  }
  for (size_t each = 0; each < sizeof kNames / sizeof *kNames; ++each) {
    struct stat status = {0};
    lstat(kNames[each], &status);
    add_status(status);
  }
  return sum;
}

static const char* any_name(void) { return kNames[below(sizeof kNames / sizeof *kNames)]; }

static void limit_descriptors(rlim_t most) { CHECK_EQ(setrlimit(RLIMIT_NOFILE, &(struct rlimit){most, 64}), 0); }

static long try_to_open(const char* name) {
  limit_descriptors(ONE_OF(0, 64));
  const int fd = open(name, O_RDWR | (int)ONE_OF(O_CREAT | O_TRUNC, O_CREAT | O_EXCL, O_TRUNC | O_DIRECTORY), 0644);
  limit_descriptors(64);
  return fd < 0 ? fd : close(fd);
}

static long make_call(int kind) {
  static char bytes[2 * kLimit];
  const int fd = files[below(kFiles)];
  const int other = files[below(kFiles)];
  const char* name = any_name();
  const char* new_name = any_name();
  off_t offset = ONE_OF(-1, 0, 100, 4096, kLimit, 2L * kLimit);
  const long size = ONE_OF(0, 100, 8192, 2L * kLimit);
  memset(bytes, 1 + below(100), sizeof bytes);
  switch (kind) {
    case 0:
      return write(fd, bytes, size);
    case 1:
      return pwrite(fd, bytes, size, offset);
    case 2:
      return ftruncate(fd, offset);
    case 3:
      return lseek(fd, offset, (int)ONE_OF(SEEK_SET, SEEK_SET, SEEK_DATA, 9));
    case 4:
      return copy_file_range(other, NULL, fd, &offset, size, 0);
    case 5:
      return sendfile(fd, other, NULL, size);
    case 6:
      return renameat2(AT_FDCWD, name, AT_FDCWD, new_name, below(4));
    case 7:
      return link(name, new_name);
    case 8:
      return unlinkat(AT_FDCWD, name, (int)ONE_OF(0, AT_REMOVEDIR));
    case 9:
      return mkdir(name, 0755);
    case 10:
      return try_to_open(name);
    case 11:
      return fsetxattr(fd, "user.x", bytes, 9, (int)ONE_OF(XATTR_CREATE, XATTR_REPLACE));
    default:
      return fallocate(fd, (int)ONE_OF(0, FALLOC_FL_ZERO_RANGE, FALLOC_FL_PUNCH_HOLE) | below(2), offset, size);
  }
}

int main(int count, char** words) {
  seed_from(count, words);
  signal(SIGXFSZ, SIG_IGN);
  CHECK_EQ(setrlimit(RLIMIT_FSIZE, &(struct rlimit){kLimit, kLimit}), 0);
  files[0] = open_or_fail("a", O_RDWR | O_CREAT);
  files[1] = open_or_fail("a", O_RDWR | O_APPEND);
  files[2] = open_or_fail("a", O_RDONLY);
  files[3] = open_or_fail("b", O_RDWR | O_CREAT);
  files[4] = memfd_create("sealed", MFD_ALLOW_SEALING);
  CHECK_EQ(ftruncate(files[4], 4096), 0);
  CHECK_EQ(fcntl(files[4], F_ADD_SEALS, F_SEAL_GROW | F_SEAL_SHRINK), 0);
  int refusals = 0;
  for (int draw = 0; draw < 1500; ++draw) {
    const uint64_t before = state();
    const int kind = below(kKinds);
    if (make_call(kind) < 0) {
      ++refusals;
      CHECK_EQ(state() == before ? -1 : kind, -1);
    }
  }
  CHECK(refusals > 500);

  char queue[32];
  snprintf(queue, sizeof queue, "/refused-%d", getpid());
  limit_descriptors(0);
  CHECK_ERRNO(mq_open(queue, O_RDWR | O_CREAT, 0600, NULL), EMFILE);
  CHECK_ERRNO(mq_unlink(queue), ENOENT);
}
