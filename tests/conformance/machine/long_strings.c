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
  if (in_guest()) {
    sleep_ms(1);
    setitimer(ITIMER_REAL, &(struct itimerval){.it_value = {0, 100}}, NULL);
    left_at_signal = 0;
    fill(2);
    CHECK(left_at_signal > kPiece && left_at_signal < kSize);
  }
  return 0;
}
