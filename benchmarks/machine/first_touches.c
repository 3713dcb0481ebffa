// What it costs to learn of each first touch of a page, in each of the ways that a process without privilege can.

#include <fcntl.h>
#include <linux/userfaultfd.h>
#include <signal.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/ioctl.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

enum { kPage = 4096, kPages = 16384, kBytes = kPage * kPages, kRounds = 7 };

static char zeros[kPage] __attribute__((aligned(kPage)));
static int faults = -1;
static volatile long found;

static double cpu_ns(void) {
  struct timespec now;
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &now);
  return (double)now.tv_sec * 1e9 + (double)now.tv_nsec;
}

static void touch(volatile char* memory) {
  for (size_t offset = 0; offset < kBytes; offset += kPage) {
    memory[offset] = 0;
  }
}

static void open_page(int signal, siginfo_t* info, void* context) {
  (void)context;
  char* page = (char*)info->si_addr - (uintptr_t)info->si_addr % kPage;
  struct uffdio_copy copy = {.dst = (uintptr_t)page, .src = (uintptr_t)zeros, .len = kPage};
  if ((signal == SIGSEGV ? mprotect(page, kPage, PROT_READ | PROT_WRITE) : ioctl(faults, UFFDIO_COPY, &copy)) != 0) {
    abort();
  }
  ++found;
}

static void not_at_all(char* memory) { touch(memory); }

static void by_protection(char* memory) {
  mprotect(memory, kBytes, PROT_READ);
  touch(memory);
}

static void by_userfaultfd(char* memory) {
  struct uffdio_register range = {.range = {(uintptr_t)memory, kBytes}, .mode = UFFDIO_REGISTER_MODE_MISSING};
  ioctl(faults, UFFDIO_REGISTER, &range);
  touch(memory);
}

static void by_contents(char* memory) {
  touch(memory);
  for (size_t offset = 0; offset < kBytes; offset += kPage) {
    found += memcmp(memory + offset, zeros, kPage) != 0;
  }
}

static void by_page_tables(char* memory) {
  static uint64_t entries[kPages];
  touch(memory);
  const int pagemap = open("/proc/self/pagemap", O_RDONLY);
  if (pread(pagemap, entries, sizeof entries, (off_t)((uintptr_t)memory / kPage * sizeof *entries)) < 0) {
    abort();
  }
  close(pagemap);
  for (size_t page = 0; page < kPages; ++page) {
    found += (long)(entries[page] >> 56 & 1);
  }
}

static void report(const char* name, void (*way)(char*)) {
  double least = 1e18;
  for (int round = 0; round < kRounds; ++round) {
    char* memory = mmap(NULL, kBytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    madvise(memory, kBytes, MADV_NOHUGEPAGE);
    found = 0;
    const double began = cpu_ns();
    way(memory);
    const double took = cpu_ns() - began;
    least = took < least ? took : least;
    munmap(memory, kBytes);
  }
  printf("%-12s %6.0f ns a page, %5ld of %d found\n", name, least / kPages, found, kPages);
}

int main(void) {
  const struct sigaction action = {.sa_sigaction = open_page, .sa_flags = SA_SIGINFO};
  sigaction(SIGSEGV, &action, NULL);
  sigaction(SIGBUS, &action, NULL);
  report("not at all", not_at_all);
  report("protection", by_protection);
  faults = (int)syscall(SYS_userfaultfd, UFFD_USER_MODE_ONLY);
  struct uffdio_api api = {.api = UFFD_API, .features = UFFD_FEATURE_SIGBUS};
  if (ioctl(faults, UFFDIO_API, &api) == 0) {
    report("userfaultfd", by_userfaultfd);
  }
  report("contents", by_contents);
  report("page tables", by_page_tables);

  struct rusage usage;
  const double began = cpu_ns();
  for (int asked = 0; asked < kPages; ++asked) {
    getrusage(RUSAGE_SELF, &usage);
  }
  printf("asking for the count of faults: %.0f ns\n", (cpu_ns() - began) / kPages);
  return 0;
}
