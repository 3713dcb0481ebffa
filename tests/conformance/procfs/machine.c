// /proc and /sys agree with the clocks and the system calls.
#include <sys/sysinfo.h>

#include "files.h"

static long long number_after(const char* path, const char* label) {
  const char* found = strstr(text_of(path), label);
  CHECK(found != NULL);
  return atoll(found + strlen(label));
}

int main(void) {
  sleep_ms(1100);
  const int64_t before = clock_ns(CLOCK_BOOTTIME);
  const int64_t uptime = (int64_t)(atof(text_of("/proc/uptime")) * 1000) * MS;
  CHECK(before - 11 * MS <= uptime && uptime <= clock_ns(CLOCK_BOOTTIME));
  const int64_t booted = (clock_ns(CLOCK_REALTIME) - clock_ns(CLOCK_BOOTTIME)) / (1000 * MS);
  CHECK(llabs(number_after("/proc/stat", "btime") - booted) <= 1);

  struct sysinfo info;
  CHECK_EQ(sysinfo(&info), 0);
  CHECK_EQ(number_after("/proc/meminfo", "MemTotal:"), info.totalram * info.mem_unit / 1024);
  CHECK_EQ(number_after("/proc/cpuinfo", "processor\t:"), 0);
  CHECK(sysconf(_SC_NPROCESSORS_ONLN) >= 1);

  char name[256];
  CHECK_EQ(gethostname(name, sizeof name), 0);
  CHECK(strncmp(text_of("/proc/sys/kernel/hostname"), name, strlen(name)) == 0);
  const char* uuid = strdup(text_of("/proc/sys/kernel/random/uuid"));
  CHECK(strlen(uuid) == 37 && strcmp(uuid, text_of("/proc/sys/kernel/random/uuid")) != 0);
}
