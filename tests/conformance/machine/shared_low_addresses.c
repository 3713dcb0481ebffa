// Copies of a fixed-address program take turns, and each reaches only its own variables, in every way that there is.
// link-options: -no-pie
// guest-options: --copies 3
#include <asm/prctl.h>
#include <setjmp.h>
#include <sys/mman.h>
#include <sys/random.h>
#include <sys/syscall.h>
#include <ucontext.h>

#include "check.h"

enum { kWords = 1024, kPage = 4096 };

uint64_t words[kWords] __attribute__((aligned(kPage)));
static uint64_t secret;
static const uint64_t kConstants[] = {11, 22, 33};

static uint64_t read_secret(void) { return secret; }
uint64_t (*routines[2])(void) = {NULL, read_secret};

// One instruction serves both a variable and the stack.
__attribute__((noinline)) static uint64_t exchange(uint64_t* place, uint64_t value) {
  return __atomic_exchange_n(place, value, __ATOMIC_SEQ_CST);
}

static void through_a_pointer(void) {
  uint64_t on_stack = 5;
  exchange(&words[0], secret);
  CHECK_EQ(exchange(&on_stack, 6), 5);
  CHECK_EQ(exchange(&words[0], 0), secret);
  CHECK_EQ(on_stack, 6);
}

static void with_an_index(void) {
  uint64_t absolute, swapped, negative;
  words[3] = secret;
  __asm__ volatile("mov words(,%3,8), %0; mov (%4,%5,1), %1; mov words+32(%6), %2"
                   : "=&r"(absolute), "=&r"(swapped), "=&r"(negative)
                   : "r"(3L), "r"(24L), "r"(words), "r"(-8L)
                   : "memory");
  CHECK(absolute == secret && swapped == secret && negative == secret);
}

static void with_few_registers_to_spare(void) {
  uint64_t value = 0, carried = 0;
  words[1] = secret;
  __asm__ volatile(
      "lea 8(%2), %%r10; mov $0, %%r11; stc; mov (%%r10,%%r11), %%r11; mov 8(%2), %%ah; setc %b1\n"
      "mov %%r11, 8(%%r10)"
      : "+a"(value), "+c"(carried)
      : "D"(words)
      : "r10", "r11", "memory", "cc");
  CHECK(value == (secret & 0xff) << 8 && carried == 1 && words[2] == secret);
  __asm__ volatile("mov %%ah, (%1)" : : "a"(0x4200), "b"(&words[4]) : "memory");
  CHECK_EQ(words[4], 0x42);
}

static void by_strings(void) {
  uint64_t copy[4] = {0}, *to = words, *from = copy, count = kWords;
  __asm__ volatile("rep stosq" : "+D"(to), "+c"(count) : "a"(secret) : "memory");
  CHECK(to == words + kWords && words[kWords - 1] == secret);
  to = copy, from = words, count = 3;
  __asm__ volatile("rep movsq; movsq" : "+D"(to), "+S"(from), "+c"(count) : : "memory");
  CHECK(to == copy + 4 && from == words + 4 && copy[3] == secret);
  memset(words, 0, sizeof words);
}

static void by_a_table_of_routines(void) {
  uint64_t first, second;
  __asm__ volatile(
      "add $-128, %%rsp; call *routines(,%%rbx,8); mov %%rax, %%r12; mov $routines, %%r10; call *8(%%r10)\n"
      "sub $-128, %%rsp; mov %%r12, %%rdx"
      : "=a"(first), "=d"(second)
      : "b"(1L)
      : "r10", "r12", "memory", "cc");
  CHECK(first == secret && second == secret);
}

// Go keeps its first thread's variables so.
static void through_a_segment(void) {
  uint64_t value;
  words[5] = secret;
  CHECK_EQ(syscall(SYS_arch_prctl, ARCH_SET_GS, &words[6]), 0);
  __asm__ volatile("mov %%gs:-8, %0" : "=r"(value) : : "memory");
  CHECK_EQ(value, secret);
  __asm__ volatile("mov %%gs:-16(%1,%1,1), %0" : "=r"(value) : "r"(4L) : "memory");
  CHECK_EQ(value, secret);
  CHECK_EQ(syscall(SYS_arch_prctl, ARCH_SET_GS, 0), 0);
}

static void by_a_table_lookup(void) {
  uint8_t byte = 56;
  words[7] = secret;
  // It is the second instruction of its block.
  __asm__ volatile("jmp 1f; 1: cld; xlat" : "+a"(byte) : "b"(words) : "memory");
  CHECK_EQ(byte, secret & 0xff);
}

static void by_a_gather(void) {
  uint64_t value;
  words[9] = secret;
  __asm__ volatile(
      "vpxor %%xmm1, %%xmm1, %%xmm1; vpcmpeqd %%xmm2, %%xmm2, %%xmm2\n"
      "vpgatherqq %%xmm2, 72(%1,%%xmm1,8), %%xmm0; vmovq %%xmm0, %0"
      : "=r"(value)
      : "r"(words)
      : "xmm0", "xmm1", "xmm2", "memory");
  CHECK_EQ(value, secret);
}

static void by_way_of_the_stack(void) {
  __asm__ volatile("add $-128, %%rsp; pushq %1; popq 80(%0); sub $-128, %%rsp"
                   :
                   : "r"(words), "m"(secret)
                   : "memory", "cc");
  CHECK_EQ(words[10], secret);
}

// It is rewritten so often that its blocks come to check their own bytes.
static void as_generated_code(void) {
  uint8_t* code = mmap(NULL, kPage, PROT_READ | PROT_WRITE | PROT_EXEC, MAP_PRIVATE | MAP_ANONYMOUS | MAP_32BIT, -1, 0);
  CHECK(code != MAP_FAILED);
  // mov $0, %eax; add (%rdi), %eax; ret
  const uint8_t routine[] = {0xb8, 0, 0, 0, 0, 0x03, 0x07, 0xc3};
  memcpy(code, routine, sizeof routine);
  for (uint32_t addend = 0; addend < 100; ++addend) {
    memcpy(code + 1, &addend, sizeof addend);
    CHECK_EQ(((uint32_t(*)(uint64_t*))code)(&secret), (uint32_t)secret + addend);
  }
  CHECK_EQ(munmap(code, kPage), 0);
}

static void as_a_stack(void) {
  static char stack[16 * kPage];
  static ucontext_t inner, outer;
  CHECK_EQ(getcontext(&inner), 0);
  inner.uc_stack = (stack_t){.ss_sp = stack, .ss_size = sizeof stack};
  inner.uc_link = &outer;
  makecontext(&inner, by_a_table_of_routines, 0);
  CHECK_EQ(swapcontext(&outer, &inner), 0);
}

static void through_the_kernel(void) {
  int ends[2];
  CHECK_EQ(pipe(ends), 0);
  CHECK_EQ(write(ends[1], &secret, sizeof secret), sizeof secret);
  CHECK_EQ(read(ends[0], &words[8], 4), 4);
  CHECK_EQ(words[8], (uint32_t)secret);
  CHECK(syscall(SYS_read, ends[0], kConstants, 4) == -1 && errno == EFAULT);
  close(ends[0]);
  close(ends[1]);
}

static sigjmp_buf after_fault;
static uint64_t fault_address, fault_rdi;

static void on_fault(int signal, siginfo_t* info, void* context) {
  fault_address = (uint64_t)info->si_addr;
  fault_rdi = ((ucontext_t*)context)->uc_mcontext.gregs[REG_RDI];
  siglongjmp(after_fault, signal);
}

static void expect_fault_at(const void* address) {
  exchange(&words[0], 0);
  if (sigsetjmp(after_fault, 1) == 0) {
    exchange((uint64_t*)address, 0);
    CHECK(0);
  }
  CHECK_EQ(fault_address, (uint64_t)address);
}

static void where_it_is_forbidden(void) {
  expect_fault_at(&kConstants[1]);
  sleep_ms(1);
  expect_fault_at((void*)24);
  expect_fault_at((void*)0x7ffffff8);
  expect_fault_at((void*)-8);
  expect_fault_at((void*)(0xffff800000000000 + (uintptr_t)words));
  uint64_t* second_page = &words[kPage / sizeof words[0]];
  CHECK_EQ(mprotect(second_page, kPage, PROT_READ), 0);
  sleep_ms(1);
  if (sigsetjmp(after_fault, 1) == 0) {
    uint64_t *to = words, count = kWords;
    __asm__ volatile("rep stosq" : "+D"(to), "+c"(count) : "a"(0L) : "memory");
  }
  CHECK(fault_address == (uint64_t)second_page && fault_rdi == fault_address);
  CHECK_EQ(mprotect(second_page, kPage, PROT_READ | PROT_WRITE), 0);
}

// Constants are not constant to a program that asks.
static void after_changing_a_constant(void) {
  const volatile uint64_t* constant = &kConstants[2];
  void* page = (void*)((uintptr_t)constant / kPage * kPage);
  CHECK_EQ(mprotect(page, kPage, PROT_READ | PROT_WRITE), 0);
  exchange((uint64_t*)constant, secret);
  CHECK_EQ(mprotect(page, kPage, PROT_READ), 0);
  sleep_ms(1);
  CHECK_EQ(*constant, secret);
}

static void in_a_child(void) {
  const pid_t child = fork();
  if (child == 0) {
    through_a_pointer();
    _exit(read_secret() == 0);
  }
  CHECK_EQ(wait_for(child), 0);
}

int main(void) {
  void (*const ways[])(void) = {through_a_pointer,
                                with_an_index,
                                with_few_registers_to_spare,
                                by_strings,
                                by_a_table_of_routines,
                                through_a_segment,
                                by_a_table_lookup,
                                as_a_stack,
                                through_the_kernel,
                                where_it_is_forbidden,
                                after_changing_a_constant,
                                by_a_gather,
                                by_way_of_the_stack,
                                as_generated_code,
                                in_a_child};
  CHECK((uintptr_t)words < 1U << 31);
  CHECK_EQ(sigaction(SIGSEGV, &(struct sigaction){.sa_sigaction = on_fault, .sa_flags = SA_SIGINFO}, NULL), 0);
  for (size_t way = 0; way < sizeof ways / sizeof ways[0]; ++way) {
    for (int round = 0; round < 2; ++round) {
      CHECK_EQ(getrandom(&secret, sizeof secret, 0), sizeof secret);
      sleep_ms(1);
      ways[way]();
    }
  }
  return 0;
}
