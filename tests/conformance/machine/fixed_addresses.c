// Several guests run one fixed-address executable, fork it and execute it again, each with memory of its own.
// link-options: -no-pie
// guest-options: --copies 3
#include <sys/random.h>

#include "check.h"

static volatile uint64_t in_data;

static void keep_a_secret(void) {
  uint64_t secret;
  CHECK_EQ(getrandom(&secret, sizeof secret, 0), sizeof secret);
  in_data = secret;
  for (int round = 0; round < 20; ++round) {
    sleep_ms(1);
    CHECK_EQ(in_data, secret);
  }
}

int main(int argc, char** argv) {
  CHECK((uintptr_t)&in_data < 1U << 31);
  CHECK_EQ(in_data, 0);
  const pid_t child = fork();
  keep_a_secret();
  if (child != 0) {
    CHECK_EQ(wait_for(child), 0);
  }
  if (argc == 1) {
    CHECK_EQ(execl("/proc/self/exe", argv[0], "again", NULL), 0);
  }
  return 0;
}
