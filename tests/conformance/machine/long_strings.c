// Long string instructions give the results that short ones do, can fault part of the way, and let signals in.
// guest-options: --cpu modelled

#include <sys/mman.h>
#include <sys/time.h>
#include <ucontext.h>

#include "check.h"

enum { kSize = 32 << 20, kPiece = 1 << 16, kPage = 4096 };

static char* bytes;
static volatile long left_at_signal;

static void on_signal(int number, siginfo_t* info, void* context) {
  left_at_signal = ((ucontext_t*)context)->uc_mcontext.gregs[REG_RCX];
  if (number == SIGSEGV) {
    mprotect(info->si_addr, kPage, PROT_READ | PROT_WRITE);
  }
}

static void fill(char value) {
  char* next = bytes;
  long left = kSize;
  __asm__ volatile("rep stosb" : "+D"(next), "+c"(left) : "a"(value) : "memory");
  CHECK(left == 0 && next == bytes + kSize && bytes[0] == value && bytes[kSize - 1] == value);
}

static void check_search_ends_at(long place) {
  bytes[place] = 0;
  char *next = bytes, *other = bytes + kSize / 2;
  long left = -1;
  __asm__ volatile("repne scasb" : "+D"(next), "+c"(left) : "a"(0) : "memory", "cc");
  CHECK(next == bytes + place + 1 && left == -2 - place);
  next = bytes;
  left = kSize / 2;
  __asm__ volatile("repe cmpsb" : "+D"(next), "+S"(other), "+c"(left) : : "memory", "cc");
  CHECK(next == bytes + place + 1 && left == kSize / 2 - place - 1);
  bytes[place] = 1;
}

// Words, forwards and backwards.
static void check_copies_of(long count) {
  long *from = (long*)bytes + 1, *to = (long*)(bytes + kSize / 2) + 1;
  for (int backwards = 0; backwards < 2; ++backwards) {
    for (long each = -1; each <= count; ++each) {
      from[each] = each + 2;
      to[each] = 0;
    }
    const long first = backwards ? count - 1 : 0, after = backwards ? -1 : count;
    long *source = from + first, *next = to + first, left = count;
    __asm__ volatile("test %3, %3; jz 1f; std; 1: rep movsq; cld"
                     : "+D"(next), "+S"(source), "+c"(left)
                     : "r"(backwards)
                     : "memory", "cc");
    CHECK(left == 0 && source == from + after && next == to + after);
    CHECK(memcmp(to, from, count * sizeof *to) == 0 && to[-1] == 0 && to[count] == 0);
  }
}

int main(void) {
  bytes = mmap(NULL, kSize, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  const struct sigaction action = {.sa_sigaction = on_signal, .sa_flags = SA_SIGINFO};
  sigaction(SIGSEGV, &action, NULL);
  sigaction(SIGALRM, &action, NULL);
  CHECK_EQ(mprotect(bytes + 3L * kPiece + kPage, kPage, PROT_READ), 0);
  fill(1);
  CHECK_EQ(left_at_signal, kSize - 3 * kPiece - kPage);
  for (long place = 3L * kPiece - 2; place <= 3L * kPiece + 1; ++place) {
    check_search_ends_at(place);
  }
  check_copies_of(511);
  check_copies_of(512);
  check_copies_of(kPiece + 1);
  CHECK_EQ(mprotect(bytes + kSize - kPage, kPage, PROT_READ), 0);
  fill(1);
  CHECK_EQ(left_at_signal, kPage);
  if (in_guest()) {
    sleep_ms(1);
    setitimer(ITIMER_REAL, &(struct itimerval){.it_value = {0, 100}}, NULL);
    left_at_signal = 0;
    fill(2);
    CHECK(left_at_signal > kPiece && left_at_signal < kSize);
  }
  return 0;
}
