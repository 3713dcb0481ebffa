// Every source of chance works. In a guest, what it prints must be the same however the guest is run.
// guest-options: --copies 2
#include <cpuid.h>
#include <dirent.h>
#include <sys/auxv.h>
#include <sys/random.h>
#include <sys/stat.h>
#include <x86intrin.h>

#include "check.h"

static void print_folder_order(void) {
  for (char name[] = "a"; name[0] <= 'z'; ++name[0]) {
    CHECK_EQ(mkdir(name, 0700), 0);
  }
  DIR* folder = opendir(".");
  int count = 0;
  for (const struct dirent* entry; (entry = readdir(folder)) != NULL; ++count) {
    printf("%s %lu ", entry->d_name, entry->d_ino);
  }
  CHECK_EQ(count, 26 + 2);
}

int main(void) {
  uint64_t words[100] = {0};
  CHECK_EQ(getrandom(words, sizeof words, 0), sizeof words);
  CHECK(words[0] != words[1] && words[99] != 0);
  const uint64_t* at_random = (const uint64_t*)getauxval(AT_RANDOM);
  CHECK(at_random[0] != at_random[1]);
  char uuid[64] = "";
  CHECK(fgets(uuid, sizeof uuid, fopen("/proc/sys/kernel/random/uuid", "r")) != NULL);
  unsigned eax, ebx, ecx, edx;
  __cpuid(1, eax, ebx, ecx, edx);
  CHECK(!in_guest() || (ecx & bit_RDRND) == 0);
  printf("%lx %lx %d %llu %p %p %s", words[99], at_random[0], getpid(), __rdtsc(), sbrk(0), (void*)words, uuid);
  print_folder_order();
}
