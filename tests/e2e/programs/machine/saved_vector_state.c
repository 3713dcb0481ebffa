// Fills every vector register, saves with one mask, fills them otherwise, restores with another, and prints which
// filling each component then has. It ends with areas that fault. With WIDE it uses AVX-512, without asking.
#include <setjmp.h>
#include <signal.h>
#include <stdint.h>
#include <stdio.h>
#include <string.h>
#include <sys/mman.h>

struct registers {
  uint64_t low[8], high[8], mask;
  uint32_t mxcsr;
  uint16_t x87_control;
};

#ifdef WIDE
#define FILL(from) "vmovdqu64 (" from "), %%zmm3; vmovdqu64 64(" from "), %%zmm30; kmovw 128(" from "), %%k5;"
#define READ(to) "vmovdqu64 %%zmm3, (" to "); vmovdqu64 %%zmm30, 64(" to "); kmovw %%k5, 128(" to ");"
static const unsigned masks[] = {0xe7, 0xe6, 0xe0, 7, 2, 0};
#else
#define FILL(from) "vmovdqu (" from "), %%ymm3;"
#define READ(to) "vmovdqu %%ymm3, (" to ");"
static const unsigned masks[] = {7, 6, 4, 3, 2, 1, 0};
#endif
#define CONTROL(from) "ldmxcsr 136(" from "); fldcw 140(" from ");"

#define ROUND_TRIP(save)                                                                                          \
  asm volatile(FILL("%0") CONTROL("%0") "xor %%edx, %%edx; mov %4, %%eax; stc;" save " (%3);" FILL("%1") CONTROL( \
                   "%1") "mov %5, %%eax; xrstor (%3); setc 142(%2); stmxcsr 136(%2); fnstcw 140(%2);" READ("%2")  \
               :                                                                                                  \
               : "r"(&first), "r"(&second), "r"(&after), "r"(area), "r"(saved), "r"(restored)                     \
               : "memory", "rax", "rdx", "xmm3", "cc")

static unsigned char* area;

static struct registers filling(int mark) {
  struct registers all = {.mask = mark, .mxcsr = 0x1f80 | mark << 13, .x87_control = 0x37f | mark << 10};
  for (int word = 0; word < 8; ++word) {
    all.low[word] = all.high[word] = mark;
  }
  return all;
}

static void try(int is_compact, unsigned saved, unsigned restored) {
  const struct registers first = filling(1), second = filling(2);
  struct registers after = {0};
  if (is_compact) {
    ROUND_TRIP("xsavec");
  } else {
    ROUND_TRIP("xsave");
  }
  printf("%d %02x %02x: x87 %x, mxcsr %x, xmm %lu, ymm %lu, k %lu, zmm %lu %lu, carry %d\n", is_compact, saved,
         restored, after.x87_control, after.mxcsr, after.low[1], after.low[3], after.mask, after.low[7], after.high[7],
         ((unsigned char*)&after)[142]);
}

static sigjmp_buf recovery;

static void on_fault(int signal, siginfo_t* info, void* context) {
  printf("fault %d, on page %ld\n", info->si_code,
         info->si_addr ? ((long)info->si_addr - (long)area + 4095) / 4096 : -1);
  siglongjmp(recovery, 1);
}

int main(void) {
  unsigned char* const pages = area = mmap(0, 8192, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  for (size_t saved = 0; saved < sizeof masks / sizeof *masks; ++saved) {
    for (size_t restored = 0; restored < sizeof masks / sizeof *masks; ++restored) {
      memset(area, 0, 4096);
      try(0, masks[saved], masks[restored]);
      // Now the area also has what that left in it.
      try(0, masks[restored], masks[0]);
#ifdef WIDE
      memset(area, 0, 4096);
      try(1, masks[saved], masks[restored]);
#endif
    }
  }
  sigaction(SIGSEGV, &(struct sigaction){.sa_sigaction = on_fault, .sa_flags = SA_SIGINFO}, 0);
  mprotect(pages + 4096, 4096, PROT_NONE);
  // Unaligned, cut off before its header, and with junk in each of the header's words.
  const int starts[] = {32, 4096 - 512, 0, 0, 0}, junk[] = {0, 0, 519, 520, 528};
  for (volatile size_t index = 0; index < sizeof starts / sizeof *starts; ++index) {
    memset(pages, 0, 4096);
    area = pages + starts[index];
    area[junk[index]] = 0x40;
    if (sigsetjmp(recovery, 1) == 0) {
      try(0, masks[0], masks[0]);
    }
  }
}
