// The VMs' init program, carried inside the worker so that the two always match.
        .section .rodata
        .globl simclock_vm_init, simclock_vm_init_end
simclock_vm_init:
        .incbin INIT_PATH
simclock_vm_init_end:

        .section .note.GNU-stack, "", @progbits
