  .section .rodata
  .globl simclock_voidstar_start, simclock_voidstar_end
simclock_voidstar_start:
  .incbin VOIDSTAR_FILE
simclock_voidstar_end:

  .section .note.GNU-stack, "", @progbits
