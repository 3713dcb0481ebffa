// SPDX-License-Identifier: GPL-2.0
// The part of switch.c that C cannot say. Nothing here may touch a program's stack.
#include <asm/processor-flags.h>
#include <asm/unistd.h>
#include <generated/user_constants.h>

#define AT(name) (HOST_##name * 8)

.macro each_register do
  \do r15, AT(R15); \do r14, AT(R14); \do r13, AT(R13); \do r12, AT(R12); \do r11, AT(R11); \do r10, AT(R10)
  \do r9, AT(R9);   \do r8, AT(R8);   \do rbp, AT(BP);  \do rbx, AT(BX);  \do rax, AT(AX);  \do rcx, AT(CX)
  \do rdx, AT(DX);  \do rsi, AT(SI);  \do rdi, AT(DI)
.endm
.macro load name, place:vararg
  mov \place(%rdi), %\name
.endm
.macro store name, place:vararg
  mov %\name, \place(%rsp)
.endm

  .section .simclock.private, "aw"
  .balign 8
kernels_stack: .quad 0
registers: .quad 0
scratch: .quad 0

  .text
  .globl simclock_enter, simclock_stop_translation, simclock_leave_handler, simclock_return_from_handler

simclock_enter:
  .irp name, rbx, rbp, r12, r13, r14, r15
  push %\name
  .endr
  mov %rsp, kernels_stack(%rip)
  mov %rdi, registers(%rip)
  pushq AT(SS)(%rdi)
  pushq AT(SP)(%rdi)
  pushq AT(EFLAGS)(%rdi)
  pushq AT(CS)(%rdi)
  pushq AT(IP)(%rdi)
  testl $(X86_EFLAGS_TF | X86_EFLAGS_RF), AT(EFLAGS)(%rdi)
  each_register load
  jz 1f
  iretq  // It is slow, but only it can set those two for the very next instruction.
1:
  popq scratch(%rip)
  add $8, %rsp
  popfq
  pop %rsp
  jmp *scratch(%rip)

simclock_stop_translation:
  mov %rsp, scratch(%rip)
  mov registers(%rip), %rsp
  each_register store
  mov %rsp, %rdi
  mov kernels_stack(%rip), %rsp
  pushfq
  pop %rax
  mov %rax, AT(EFLAGS)(%rdi)
  mov scratch(%rip), %rcx
  mov %rcx, AT(SP)(%rdi)
  test $(X86_EFLAGS_DF | X86_EFLAGS_NT | X86_EFLAGS_AC), %eax
  jz simclock_leave_handler
  pushq $0
  popfq
simclock_leave_handler:
  mov kernels_stack(%rip), %rsp
  .irp name, r15, r14, r13, r12, rbp, rbx
  pop %\name
  .endr
  ret

simclock_return_from_handler:
  mov $__NR_rt_sigreturn, %eax
  syscall
