// The guests' vDSO. It is in assembly because a read that stops and is repeated must leave the same registers and
// dead stack as one that does not: nothing here touches the stack.

// The fields of ClockPage.
#define NOW clock_page + 0
#define LIMIT clock_page + 8
#define READ_COST clock_page + 16
#define MONOTONIC_OFFSET clock_page + 24
#define REALTIME_OFFSET clock_page + 32
#define DRIFT_PPB clock_page + 40

// Bit sets of clock ids.
#define REALTIME_CLOCKS 0x21
#define SERVED_CLOCKS 0xf3

.macro function name
  .globl \name
  .type \name, @function
  .p2align 4
\name:
  .cfi_startproc
.endm

.macro end name
  .cfi_endproc
  .size \name, . - \name
.endm

// Leaves the seconds in rdx and the nanoseconds in rcx, for the clock whose offset r8 points to.
.macro read_clock
1:
  mov NOW(%rip), %rax
  add READ_COST(%rip), %rax
  cmp LIMIT(%rip), %rax
  jl 2f
  cmp %rax, %rax  // A signal frame shows the flags, so they may not tell where the grant ends.
  lea 1b(%rip), %rcx
  mov %rcx, %r11
  jmp *clock_entry(%rip)
2:
  mov %rax, NOW(%rip)
  mov %rax, %rcx
  cmpq $0, DRIFT_PPB(%rip)
  je 3f
  imulq DRIFT_PPB(%rip)
  mov $1000000000, %r11d
  idiv %r11
  add %rax, %rcx
3:
  xor %r11d, %r11d
  add (%r8), %rcx
  mov %rcx, %rdx
  shr $9, %rdx
  movabs $0x44b82fa09b5a53, %rax  // Divides by a thousand million.
  mul %rdx
  shr $11, %rdx
  imul $1000000000, %rdx, %rax
  sub %rax, %rcx
.endm

  .text

function __vdso_clock_gettime
  mov $SERVED_CLOCKS, %eax
  cmp $7, %edi
  ja 5f
  bt %edi, %eax
  jnc 5f
  lea MONOTONIC_OFFSET(%rip), %r8
  lea REALTIME_OFFSET(%rip), %rcx
  mov $REALTIME_CLOCKS, %eax
  bt %edi, %eax
  cmovc %rcx, %r8
  read_clock
  mov %rdx, (%rsi)
  mov %rcx, 8(%rsi)
  xor %eax, %eax
  ret
5:
  // As a rewritten call site does it.
  mov $228, %eax
  lea 6f(%rip), %rcx
  mov %rcx, %r11
  jmp *call_entry(%rip)
  syscall
6:
  ret
end __vdso_clock_gettime

function __vdso_gettimeofday
  test %rdi, %rdi
  jz 5f
  lea REALTIME_OFFSET(%rip), %r8
  read_clock
  mov %rdx, (%rdi)
  imul $274877907, %rcx, %rcx  // Divides by a thousand.
  shr $38, %rcx
  mov %rcx, 8(%rdi)
5:
  test %rsi, %rsi
  jz 6f
  movq $0, (%rsi)
6:
  xor %eax, %eax
  ret
end __vdso_gettimeofday

function __vdso_time
  lea REALTIME_OFFSET(%rip), %r8
  read_clock
  mov %rdx, %rax
  test %rdi, %rdi
  jz 5f
  mov %rax, (%rdi)
5:
  ret
end __vdso_time

function __vdso_getcpu
  xor %eax, %eax
  test %rdi, %rdi
  jz 1f
  mov %eax, (%rdi)
1:
  test %rsi, %rsi
  jz 2f
  mov %eax, (%rsi)
2:
  ret
end __vdso_getcpu
