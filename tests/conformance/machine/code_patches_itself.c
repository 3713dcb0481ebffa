// Code that stores into its own next instruction runs the new bytes, however it names the place.

#include <sys/mman.h>

#include "check.h"

enum { kPage = 4096, kAll = PROT_READ | PROT_WRITE | PROT_EXEC };

// Both store their first argument in the operand of `mov $0, %eax`, and return what that gives.
static const unsigned char kByRip[] = {0x89, 0x3d, 1, 0, 0, 0, 0xb8, 0, 0, 0, 0, 0xc3};
static const unsigned char kByRsi[] = {0x89, 0x7e, 4, 0xb8, 0, 0, 0, 0, 0xc3};

static int call(void* code, int value, void* written) { return ((int (*)(int, void*))code)(value, written); }

static void check_patches(void* code, void* written) {
  for (int value = 1; value <= 200; ++value) {
    CHECK_EQ(call(code, value, written), value);
  }
}

static void* page_with(const unsigned char* code, size_t size) {
  return memcpy(mmap(NULL, kPage, kAll, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0), code, size);
}

int main(void) {
  check_patches(page_with(kByRip, sizeof kByRip), NULL);

  // It first runs while it cannot be written to.
  void* code = page_with(kByRsi, sizeof kByRsi);
  char elsewhere[16];
  CHECK_EQ(mprotect(code, kPage, PROT_READ | PROT_EXEC), 0);
  CHECK_EQ(call(code, 5, elsewhere), 0);
  CHECK_EQ(mprotect(code, kPage, kAll), 0);
  check_patches(code, code);

  const int file = memfd_create("code", 0);
  CHECK_EQ(write(file, kByRsi, sizeof kByRsi), sizeof kByRsi);
  check_patches(mmap(NULL, kPage, PROT_READ | PROT_EXEC, MAP_SHARED, file, 0),
                mmap(NULL, kPage, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0));
  return 0;
}
