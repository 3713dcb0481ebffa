  .section .rodata
  .globl simclock_vdso_start, simclock_vdso_end
simclock_vdso_start:
  .incbin VDSO_FILE
simclock_vdso_end:

  .section .note.GNU-stack, "", @progbits
