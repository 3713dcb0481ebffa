// Generated code gets the guest's answers, and not the host's, however often it is written again and wherever it lies.
// guest-only: it asks for the guest's CPU

#include <fcntl.h>
#include <sys/mman.h>

#include "check.h"

enum { kPage = 4096, kSize = 2 * kPage };

// Returns 7, for x87, SSE and AVX.
static const unsigned char kXgetbv[] = {0x31, 0xc9, 0x0f, 0x01, 0xd0, 0xc3};
// Returns whether Linux's segment that holds the core's number is there.
static const unsigned char kLsl[] = {0xb9, 0x7b, 0, 0, 0, 0x0f, 0x03, 0xc1, 0x0f, 0x94, 0xc0, 0x0f, 0xb6, 0xc0, 0xc3};
// The same, with the selector on the stack.
static const unsigned char kLslOnMemory[] = {0x6a, 0x7b, 0x0f, 0x03, 0x04, 0x24, 0x59,
                                             0x0f, 0x94, 0xc0, 0x0f, 0xb6, 0xc0, 0xc3};
static const unsigned char kRdrand[] = {0x0f, 0xc7, 0xf0, 0xc3};
static const unsigned char kPlain[] = {0xb8, 5, 0, 0, 0, 0xc3};

// The compiler would put the bytes into this program's own code, which would then all run from translations.
static void* (*volatile copy)(void*, const void*, size_t) = memcpy;

#define RUN(code) (copy(written + at, code, sizeof(code)), ((int (*)(void))(run + at))())

static void check_answers(unsigned char* written, unsigned char* run) {
  for (int at = kPage - 40; at < kPage + 4; ++at) {
    CHECK_EQ(RUN(kLslOnMemory), 0);
    CHECK_EQ(RUN(kPlain), 5);
    CHECK_EQ(RUN(kXgetbv), 7);
    CHECK_EQ(RUN(kLsl), 0);
    // Every variation has to print the same.
    printf("%x\n", RUN(kRdrand));
    memset(written + at, 0, sizeof kLsl);
  }
}

static void check_two_mappings_of(int file) {
  CHECK_EQ(ftruncate(file, kSize), 0);
  check_answers(mmap(NULL, kSize, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0),
                mmap(NULL, kSize, PROT_READ | PROT_EXEC, MAP_SHARED, file, 0));
}

int main(void) {
  unsigned char* code = mmap(NULL, kSize, PROT_READ | PROT_WRITE | PROT_EXEC, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  check_answers(code, code);
  check_two_mappings_of(memfd_create("code", 0));
  check_two_mappings_of(open("code", O_RDWR | O_CREAT, 0600));
  return 0;
}
