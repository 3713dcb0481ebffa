// Calls on addresses that are the worker's, the arena's or the next guest's fail or do nothing. A fixed mapping where
// the next guest is takes nothing from that guest.
// guest-only: it knows where the emulator keeps things
// guest-options: --copies 3
#include <sys/auxv.h>

#include "pages.h"

#define GIB (1L << 30)
#define TO_ARENA (516L << 20)
#define FIRST_SLOT (4352 * GIB)
#define TO_NEXT_GUEST (9 * 1228 * GIB)  // The testbed uses every 27th slot.

static void check_out_of_reach(char* address) {
  CHECK(!is_readable(address));
  CHECK_ERRNO(getcwd(address, PAGE) == NULL ? -1 : 0, EFAULT);
  CHECK(mmap(address, PAGE, PROT_NONE, ANONYMOUS, -1, 0) != address);
  CHECK_ERRNO(mprotect(address, PAGE, PROT_NONE), ENOMEM);
  CHECK_ERRNO(madvise(address, PAGE, MADV_DONTNEED), ENOMEM);
  CHECK_ERRNO(mremap(address, PAGE, 2 * PAGE, MREMAP_MAYMOVE), EFAULT);
  CHECK_EQ(munmap(address, PAGE), 0);
}

static void check_refused(char* address) {
  CHECK_ERRNO(mmap(address, PAGE, READ_WRITE, ANONYMOUS | MAP_FIXED, -1, 0), ENOMEM);
  CHECK(mmap(address, PAGE, READ_WRITE, ANONYMOUS, -1, 0) != address);
  CHECK_ERRNO(mremap(map_pages(1), PAGE, PAGE, MREMAP_MAYMOVE | MREMAP_FIXED, address), ENOMEM);
  check_out_of_reach(address);
}

int main(void) {
  volatile char* mine = map_pages(1);
  mine[0] = 1;
  sleep_ms(1);
  struct utsname names;
  int number = 0;
  CHECK(uname(&names) == 0 && sscanf(names.nodename, "guest%d", &number) == 1);
  // Else the slots have moved, and no guest is where this looks.
  CHECK((unsigned long)mine - FIRST_SLOT - number * TO_NEXT_GUEST < 52 * GIB);
  char* past_vdso = (char*)getauxval(AT_SYSINFO_EHDR) + 2 * PAGE;
  check_out_of_reach((char*)mine + TO_NEXT_GUEST);
  check_out_of_reach((char*)mine - (number > 0 ? TO_NEXT_GUEST : 2048 * GIB));
  check_refused(past_vdso);
  check_refused(past_vdso + TO_ARENA);
  check_refused((char*)0x160600000);
  check_refused((char*)0x60200000);
  // One of the guests gets there by a hint, and one by a move.
  const int fixed = number == 1 ? 0 : MAP_FIXED;
  char* in_next = number == 2 ? mremap(map_pages(1), PAGE, PAGE, MREMAP_MAYMOVE | MREMAP_FIXED, mine + TO_NEXT_GUEST)
                              : mmap((char*)mine + TO_NEXT_GUEST, PAGE, READ_WRITE, ANONYMOUS | fixed, -1, 0);
  CHECK(in_next == mine + TO_NEXT_GUEST && in_next[0] == 0);
  in_next[0] = 2;
  check_refused(past_vdso);
  check_refused(past_vdso + TO_ARENA);
  check_refused((char*)0x160600000);
  sleep_ms(1);
  CHECK_EQ(mine[0], 1);
  return 0;
}
