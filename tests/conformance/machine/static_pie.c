// A static position-independent executable relocates itself, and finds its headers and the vDSO.
// link-options: -static-pie
#include <elf.h>
#include <sys/auxv.h>

#include "check.h"

extern const Elf64_Ehdr __ehdr_start;  // NOLINT(bugprone-reserved-identifier)
static const char* volatile relocated = "text";
static _Thread_local volatile int per_thread = 7;
static _Alignas(1 << 16) volatile char aligned[3];

int main(void) {
  CHECK_EQ(strcmp(relocated, "text"), 0);
  CHECK_EQ(per_thread, 7);
  volatile uintptr_t address = (uintptr_t)aligned;
  CHECK(address % (1 << 16) == 0 && aligned[2] == 0);
  CHECK_EQ(getauxval(AT_PHDR), (const char*)&__ehdr_start + __ehdr_start.e_phoff);
  CHECK_EQ(getauxval(AT_BASE), 0);
  const int64_t before = now_ns();
  CHECK(!in_guest() || now_ns() - before < 1000);
  return 0;
}
