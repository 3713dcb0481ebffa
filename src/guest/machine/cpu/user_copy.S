// simclock_copy: a memcpy that uses no stack and calls nothing, so that a fault in it can simply become a return.

  .text
  .globl simclock_copy, simclock_copy_failed
  .type simclock_copy, @function
  .p2align 4
simclock_copy:
  cmp $16, %rdx
  jb .Lunder_16
  cmp $512, %rdx
  ja .Llarge
  // The last block may overlap the one before it.
  sub $16, %rdx
  xor %ecx, %ecx
1:
  movups (%rsi, %rcx), %xmm0
  movups %xmm0, (%rdi, %rcx)
  add $16, %rcx
  cmp %rdx, %rcx
  jb 1b
  movups (%rsi, %rdx), %xmm0
  movups %xmm0, (%rdi, %rdx)
  mov $1, %eax
  ret

.Lunder_16:
  cmp $8, %edx
  jb .Lunder_8
  mov (%rsi), %rax
  mov -8(%rsi, %rdx), %rcx
  mov %rax, (%rdi)
  mov %rcx, -8(%rdi, %rdx)
  mov $1, %eax
  ret

.Lunder_8:
  cmp $4, %edx
  jb .Lbytes
  mov (%rsi), %eax
  mov -4(%rsi, %rdx), %ecx
  mov %eax, (%rdi)
  mov %ecx, -4(%rdi, %rdx)
  mov $1, %eax
  ret

2:
  movzbl (%rsi, %rdx), %eax
  mov %al, (%rdi, %rdx)
.Lbytes:
  sub $1, %rdx
  jae 2b
  mov $1, %eax
  ret

.Llarge:
  mov %rdx, %rcx
  rep movsb
  mov $1, %eax
  ret

simclock_copy_failed:
  xor %eax, %eax
  ret
  .size simclock_copy, . - simclock_copy

  .section .note.GNU-stack, "", @progbits
