// The switch between the worker and a guest's thread. Nothing here writes to the guest's stack.

#include <sys/syscall.h>

// SwitchState.
#define CONTEXT simclock_switch + 0(%rip)
#define WORKER_STACK simclock_switch + 8(%rip)
#define WORKER_FS_BASE simclock_switch + 16(%rip)
#define RESUME_ADDRESS simclock_switch + 24(%rip)
#define GUEST_STACK simclock_switch + 32(%rip)
#define IN_GUEST simclock_switch + 48(%rip)
#define CAN_ASK_STATE_IN_USE simclock_switch + 49(%rip)
#define HAS_AVX512 simclock_switch + 50(%rip)
#define WIDE_IMAGE simclock_switch + 56(%rip)
#define GUEST_FS_BASE simclock_switch + 64(%rip)

// Context.
#define RDI 64
#define RAX 104
#define RCX 112
#define RSP 120
#define RIP 128
#define RFLAGS 136
#define FS_BASE 144
#define EXTENDED 164
#define VECTOR 192
#define MXCSR VECTOR + 24
#define XMM VECTOR + 160

#define X87_AND_AVX 5
#define WIDE_COMPONENTS 0xe0
#define TRAP_FLAG 0x100
#define OVERFLOW_FLAG 0x800
#define DIRECTION_AND_ALIGNMENT_FLAGS 0x40400
#define IDENTIFICATION_AND_NESTED_TASK_FLAGS 0x204000
#define MXCSR_CONTROL 0xffc0

.macro function name
  .globl \name
  .type \name, @function
  .p2align 4
\name:
.endm

// Applies `move` to each register that the switch does not need for itself.
.macro each_register move, base
  \move %r8, 0, \base
  \move %r9, 8, \base
  \move %r10, 16, \base
  \move %r12, 32, \base
  \move %r13, 40, \base
  \move %r14, 48, \base
  \move %r15, 56, \base
  \move %rsi, 72, \base
  \move %rbp, 80, \base
  \move %rbx, 88, \base
  \move %rdx, 96, \base
  \move %rax, RAX, \base
  \move %rcx, RCX, \base
  \move %rdi, RDI, \base
.endm
.macro store register, offset, base
  mov \register, \offset(\base)
.endm
.macro load register, offset, base
  mov \offset(\base), \register
.endm

  .text

function simclock_enter
  push %rbp
  push %rbx
  push %r12
  push %r13
  push %r14
  push %r15
  mov %rsp, WORKER_STACK
  mov %rdi, CONTEXT
  mov %rsi, RESUME_ADDRESS
  vzeroupper
  // Our memcpy leaves our data in these.
  cmpb $0, HAS_AVX512
  je 1f
  .irp n, 16, 17, 18, 19, 20, 21, 22, 23, 24, 25, 26, 27, 28, 29, 30, 31
  vpxord %xmm\n, %xmm\n, %xmm\n
  .endr
  .irp n, 0, 1, 2, 3, 4, 5, 6, 7
  kxorw %k\n, %k\n, %k\n
  .endr
1:
  test %rdx, %rdx
  jnz .Lload_image
  ldmxcsr MXCSR(%rdi)
  .irp n, 0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15
  vmovaps XMM + 16 * \n(%rdi), %xmm\n
  .endr
.Lload_registers:
  movb $1, IN_GUEST
  mov FS_BASE(%rdi), %rax
  wrfsbase %rax
  mov 24(%rdi), %r11
  mov RFLAGS(%rdi), %eax
  test $TRAP_FLAG | DIRECTION_AND_ALIGNMENT_FLAGS | IDENTIFICATION_AND_NESTED_TASK_FLAGS, %eax
  jnz .Lload_rare_flags
  // Much quicker than popfq. The sum overflows if that flag is to be set.
  rol $8, %ax
  and $OVERFLOW_FLAG >> 8, %al
  add $0x7f, %al
  sahf
.Ljump:
  mov RSP(%rdi), %rsp
  each_register load, %rdi
  jmp *RESUME_ADDRESS

.Lload_rare_flags:
  test $TRAP_FLAG, %eax
  jnz .Lstep
  push %rax
  popfq
  jmp .Ljump

.Lload_image:
  mov %rdx, %r8
  mov %ecx, %eax
  xor %edx, %edx
  xrstor64 (%r8)
  jmp .Lload_registers

  // Only iretq sets the trap flag without stepping through our own instructions.
.Lstep:
  mov %ss, %eax
  push %rax
  pushq RSP(%rdi)
  pushq RFLAGS(%rdi)
  mov %cs, %eax
  push %rax
  push %rsi
  each_register load, %rdi
  iretq
  .globl simclock_enter_end
simclock_enter_end:

// `exit` is a value of Exit.
.macro entry name, exit
function \name
  mov %rsp, GUEST_STACK
  mov WORKER_STACK, %rsp
  pushfq
  mov CONTEXT, %r11
  each_register store, %r11
  mov $\exit, %r8d
.endm

entry simclock_clock_entry, 1
  jmp .Lsave_fs_base

entry simclock_intact_entry, 2
  jmp .Lsave_rest

entry simclock_call_entry, 0
.Lsave_fs_base:
  rdfsbase %rax
  mov %rax, GUEST_FS_BASE
.Lsave_rest:
  mov %rcx, RIP(%r11)
  mov GUEST_STACK, %rax
  mov %rax, RSP(%r11)
  pop %rax
  mov %rax, RFLAGS(%r11)
  test $DIRECTION_AND_ALIGNMENT_FLAGS | IDENTIFICATION_AND_NESTED_TASK_FLAGS, %eax
  jnz .Lclear_flags
.Lsave_vectors:
  mov WORKER_FS_BASE, %rax
  wrfsbase %rax
  mov WIDE_IMAGE, %rcx
  test %rcx, %rcx
  jnz .Lsave_wide
.Lsave_narrow:
  cmpb $0, CAN_ASK_STATE_IN_USE
  je .Lsave_extended
  mov $1, %ecx
  xgetbv
  test $X87_AND_AVX, %al
  jnz .Lsave_extended
  movb $0, EXTENDED(%r11)
  stmxcsr MXCSR(%r11)
  .irp n, 0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15
  vmovaps %xmm\n, XMM + 16 * \n(%r11)
  .endr
  mov MXCSR(%r11), %eax
  and $MXCSR_CONTROL, %eax
  cmp .Linitial_state + 24(%rip), %eax
  jne .Lreset_mxcsr
.Lreturn:
  mov %r8d, %eax
  movb $0, IN_GUEST
  pop %r15
  pop %r14
  pop %r13
  pop %r12
  pop %rbx
  pop %rbp
  pop %rcx
  jmp *%rcx

.Lclear_flags:
  push $0
  popfq
  jmp .Lsave_vectors

.Lsave_wide:
  mov $WIDE_COMPONENTS, %eax
  xor %edx, %edx
  xsave64 (%rcx)
  jmp .Lsave_narrow

.Lsave_extended:
  movb $1, EXTENDED(%r11)
  mov $7, %eax
  xor %edx, %edx
  xsave64 VECTOR(%r11)
  vzeroupper
  mov $1, %eax
  xrstor64 .Linitial_state(%rip)
.Lreset_mxcsr:
  ldmxcsr .Linitial_state + 24(%rip)
  jmp .Lreturn

function simclock_leave
  mov WORKER_STACK, %rsp
  push $0
  popfq
  mov %edi, %r8d
  jmp .Lreturn

function simclock_clean_x87
  cmpb $0, CAN_ASK_STATE_IN_USE
  je 1f
  mov $1, %ecx
  xgetbv
  test $1, %al
  jz 2f
1:
  mov $1, %eax
  xor %edx, %edx
  xrstor64 .Linitial_state(%rip)
2:
  ret

function simclock_signal_entry
  rdfsbase %rax
  push %rax
  cmp WORKER_FS_BASE, %rax
  je 1f
  mov %rax, GUEST_FS_BASE
1:
  mov WORKER_FS_BASE, %rax
  wrfsbase %rax
  // Linux's sigreturn gives back every other flag.
  pushfq
  andq $IDENTIFICATION_AND_NESTED_TASK_FLAGS, (%rsp)
  popfq
  call simclock_handle_signal
  pop %rax
  wrfsbase %rax
  ret

function simclock_signal_return
  mov $SYS_rt_sigreturn, %eax
  syscall

  .section .rodata
  .p2align 6
.Linitial_state:
  .zero 24
  .long 0x1f80
  .zero 548

  .section .note.GNU-stack, "", @progbits
