// Code does the same wherever it is really run, though that may take its registers, flags and return addresses.
#include <setjmp.h>
#include <sys/mman.h>
#include <ucontext.h>

#include "check.h"

enum { kPage = 4096, kRounds = 300000, kTrapFlag = 0x100 };

static uint64_t guarded[kPage / 8] __attribute__((aligned(kPage), used));
static uint64_t words[4] __attribute__((aligned(32), used)) = {0x0102030405060708, 2, 3, 4};
static greg_t at_fault[NGREG];
static sigjmp_buf after_signal;
static volatile int steps;

#define BELOW_RED_ZONE(code) "lea -128(%%rsp), %%rsp;" code ";lea 128(%%rsp), %%rsp"

// Long enough to be stopped many times on the way.
static void keep_scratch_registers_and_carry_through_calls(void) {
  register uint64_t r10 asm("r10") = 0;
  register uint64_t r11 asm("r11") = 0;
  uint64_t left = kRounds;
  uint64_t carries = 0;
  asm volatile(BELOW_RED_ZONE("lea 3f(%%rip), %%rdx; stc;"
                              "1: call 2f; call *%%rdx; adc $0, %3; stc; loop 1b; jmp 4f;"
                              "2: lea 2(%0), %0; ret;"
                              "3: lea 3(%1), %1; ret; 4:")
               : "+r"(r10), "+r"(r11), "+c"(left), "+r"(carries)
               :
               : "rdx", "cc", "memory");
  CHECK(r10 == 2 * kRounds && r11 == 3 * kRounds && carries == kRounds);
}

static void reach_variables_from_every_encoding(void) {
  uint64_t high_byte = 0;
  uint64_t from_short_vex = 0;
  uint64_t from_long_vex = 0;
  uint64_t into_r12 = 0;
  asm("mov words+1(%%rip), %%ah;"
      "vpxor %%xmm9, %%xmm9, %%xmm9; vpaddq words+16(%%rip), %%xmm9, %%xmm9; vmovq %%xmm9, %1;"
      "vpbroadcastq words+24(%%rip), %%xmm1; vmovq %%xmm1, %2;"
      "mov $5, %%r10d; mov words+8(%%rip), %%r12; add words+8(%%rip), %%r10; lea (%%r10, %%r12), %3"
      : "+a"(high_byte), "=r"(from_short_vex), "=r"(from_long_vex), "=r"(into_r12)
      :
      : "r10", "r12", "xmm1", "xmm9", "cc");
  CHECK(high_byte == 0x0700 && from_short_vex == 3 && from_long_vex == 4 && into_r12 == 9);
}

static void on_fault(int signal, siginfo_t* info, void* context) {
  CHECK(signal == SIGSEGV && info->si_addr == guarded);
  memcpy(at_fault, ((ucontext_t*)context)->uc_mcontext.gregs, sizeof at_fault);
  CHECK_EQ(mprotect(guarded, kPage, PROT_READ | PROT_WRITE), 0);
}

void do_nothing(void);
asm(".pushsection .text; do_nothing: ret; .popsection");

// The call makes the instruction the first to want r10 and r11, if it does.
#define CHECK_FAULT_IN(instruction)                                                                                    \
  do {                                                                                                                 \
    greg_t address;                                                                                                    \
    CHECK_EQ(mprotect(guarded, kPage, PROT_READ | PROT_WRITE), 0);                                                     \
    guarded[0] = (uint64_t)do_nothing;                                                                                 \
    CHECK_EQ(mprotect(guarded, kPage, PROT_NONE), 0);                                                                  \
    asm volatile(                                                                                                      \
        BELOW_RED_ZONE("lea 1f(%%rip), %0; mov $1, %%ecx; mov $2, %%r10d; mov $3, %%r11d;"                             \
                       "lea guarded(%%rip), %%rsi; lea words(%%rip), %%rdi; call do_nothing; 1: " instruction)         \
        : "=&d"(address)                                                                                               \
        :                                                                                                              \
        : "rcx", "rsi", "rdi", "r10", "r11", "cc", "memory");                                                          \
    CHECK(at_fault[REG_RIP] == address && at_fault[REG_RCX] == 1 && at_fault[REG_R10] == 2 && at_fault[REG_R11] == 3); \
  } while (0)

static void show_scratch_registers_at_faults(void) {
  CHECK_EQ(sigaction(SIGSEGV, &(struct sigaction){.sa_sigaction = on_fault, .sa_flags = SA_SIGINFO}, NULL), 0);
  CHECK_FAULT_IN("cmpq $0, guarded(%%rip)");
  CHECK_FAULT_IN("mov guarded(%%rip), %%r10");
  CHECK_FAULT_IN("add guarded(%%rip), %%r11");
  CHECK_FAULT_IN("call *guarded(%%rip)");
  CHECK_FAULT_IN("call *-2(%%rsi, %%r10)");
  CHECK_FAULT_IN("rep movsb");
}

static void on_step(int signal, siginfo_t* info, void* context) {
  (void)context;
  CHECK(signal == SIGTRAP && info->si_code == TRAP_TRACE);
  if (++steps == 5) {
    siglongjmp(after_signal, 1);
  }
}

static void step_itself(void) {
  CHECK_EQ(sigaction(SIGTRAP, &(struct sigaction){.sa_sigaction = on_step, .sa_flags = SA_SIGINFO}, NULL), 0);
  if (sigsetjmp(after_signal, 1) == 0) {
    asm volatile(BELOW_RED_ZONE("pushf; orl %0, (%%rsp); popf; 1: nop; jmp 1b") : : "i"(kTrapFlag));
  }
  CHECK_EQ(steps, 5);
}

static void show_no_strange_x87_address(void) {
  uint32_t environment[7];
  uint64_t address;
  asm volatile("lea 1f(%%rip), %1; 1: fld1; fnstenv %0; fldenv %0; fstp %%st(0)" : "=m"(environment), "=&r"(address));
  CHECK(environment[3] == 0 || environment[3] == (uint32_t)address);
}

static void on_illegal(int signal) { siglongjmp(after_signal, signal); }

// If the host has them.
static void keep_avx512_registers_between_calls(void) {
  signal(SIGILL, on_illegal);
  if (sigsetjmp(after_signal, 1) == 0) {
    uint64_t sum = 0;
    uint64_t left = kRounds;
    asm volatile(
        "vpxord %%zmm20, %%zmm20, %%zmm20; vpbroadcastq words+8(%%rip), %%zmm21; kxnorw %%k1, %%k1, %%k1;"
        "1: vpaddq %%zmm21, %%zmm20, %%zmm20%{%%k1%}; dec %1; jnz 1b;"
        "vextracti32x4 $3, %%zmm20, %%xmm0; vmovq %%xmm0, %0"
        : "=r"(sum), "+r"(left)
        :
        : "xmm0", "cc");
    CHECK_EQ(sum, 2 * kRounds);
  }
}

int main(void) {
  keep_scratch_registers_and_carry_through_calls();
  reach_variables_from_every_encoding();
  show_scratch_registers_at_faults();
  step_itself();
  show_no_strange_x87_address();
  keep_avx512_registers_between_calls();
}
