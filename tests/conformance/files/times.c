// A file's times are on the clock that the program reads.
#include "files.h"

static int64_t ns_of(struct timespec time) { return time.tv_sec * 1000 * MS + time.tv_nsec; }

int main(void) {
  const int64_t before = clock_ns(CLOCK_REALTIME_COARSE);
  put_file("file", "text");
  const int64_t made = ns_of(status_of("file").st_mtim);
  CHECK(before <= made && made <= clock_ns(CLOCK_REALTIME));
  CHECK(ns_of(status_of(".").st_mtim) >= before);

  sleep_ms(30);
  const struct timespec times[] = {{0, UTIME_OMIT}, {1234, 5678}};
  CHECK_EQ(utimensat(AT_FDCWD, "file", times, 0), 0);
  struct statx extended;
  CHECK_EQ(statx(AT_FDCWD, "file", 0, STATX_BASIC_STATS, &extended), 0);
  CHECK(extended.stx_mtime.tv_sec == 1234 && extended.stx_mtime.tv_nsec == 5678 && extended.stx_size == 4);
  CHECK(ns_of(status_of("file").st_ctim) > made);
  CHECK(ns_of(status_of("file").st_atim) <= made);

  CHECK_EQ(futimens(open_or_fail("file", O_RDONLY), NULL), 0);
  CHECK(ns_of(status_of("file").st_mtim) > made);
}
