// SPDX-License-Identifier: GPL-2.0
// Takes the CPU from the kernel to a program and back, within one host process. A translation comes back by a jump.
// Its faults, and the system calls of code that runs in place, come back as the host's signals.
#include <asm/processor-flags.h>
#include <asm/sigcontext.h>
#include <linux/prctl.h>
#include <linux/ptrace.h>
#include <linux/signal.h>
#include <linux/sizes.h>
#include <uapi/linux/audit.h>

#include <asm/ucontext.h>

#include "board.h"

#define PROGRAMS_FLAGS                                                                                             \
  (X86_EFLAGS_CF | X86_EFLAGS_PF | X86_EFLAGS_AF | X86_EFLAGS_ZF | X86_EFLAGS_SF | X86_EFLAGS_TF | X86_EFLAGS_DF | \
   X86_EFLAGS_OF | X86_EFLAGS_NT | X86_EFLAGS_RF | X86_EFLAGS_AC | X86_EFLAGS_ID)

static struct {
  char is_in_program;  // The host reads it at each system call, and then lets none through.
  unsigned long kernels_fs_base;
  struct uml_pt_regs* registers;
  struct simclock_stop stop;
  u8 handlers_stack[SZ_64K] __aligned(64);
} own __simclock_private;

// In switch_registers.S. The first returns when a translation jumps to the second, or the third is called.
void simclock_enter(unsigned long* registers);
void simclock_stop_translation(void);
void __noreturn simclock_leave_handler(void);

#define read_cpu(instruction)                      \
  ({                                               \
    unsigned long value;                           \
    asm volatile(instruction " %0" : "=r"(value)); \
    value;                                         \
  })
#define write_cpu(instruction, value) asm volatile(instruction " %0" : : "r"(value) : "memory")

static bool can_be_loaded(u16 selector) {
  bool can;

  asm("verr %1" : "=@ccz"(can) : "r"(selector));
  return can || selector <= 3;
}

#define load_selector(name, selector)                                                   \
  if (read_cpu("mov %%" name ",") != (selector)) {                                      \
    asm volatile("mov %k0, %%" name : : "r"(can_be_loaded(selector) ? (selector) : 0)); \
  }

static void load_segments(const unsigned long* registers) {
  load_selector("ds", registers[HOST_DS]);
  load_selector("es", registers[HOST_ES]);
  load_selector("fs", registers[HOST_FS]);
  load_selector("gs", registers[HOST_GS]);
  write_cpu("wrfsbase", registers[HOST_FS_BASE]);
  if (read_cpu("rdgsbase") != registers[HOST_GS_BASE]) {
    write_cpu("wrgsbase", registers[HOST_GS_BASE]);
  }
}

static void save_segments(unsigned long* registers) {
  registers[HOST_DS] = read_cpu("mov %%ds,");
  registers[HOST_ES] = read_cpu("mov %%es,");
  registers[HOST_FS] = read_cpu("mov %%fs,");
  registers[HOST_GS] = read_cpu("mov %%gs,");
  registers[HOST_FS_BASE] = read_cpu("rdfsbase");
  registers[HOST_GS_BASE] = read_cpu("rdgsbase");
  write_cpu("wrfsbase", own.kernels_fs_base);
}

struct simclock_stop simclock_run(struct uml_pt_regs* registers) {
  unsigned long* words = registers->gp;

  simclock_load_vector_state(registers->fp);
  words[HOST_CS] = SIMCLOCK_CODE_SEGMENT;
  words[HOST_SS] = SIMCLOCK_STACK_SEGMENT;
  words[HOST_EFLAGS] = (words[HOST_EFLAGS] & PROGRAMS_FLAGS) | X86_EFLAGS_IF | X86_EFLAGS_FIXED;
  own.registers = registers;
  own.stop = (struct simclock_stop){};
  load_segments(words);
  WRITE_ONCE(own.is_in_program, true);
  simclock_enter(words);
  WRITE_ONCE(own.is_in_program, false);
  save_segments(words);
  if (own.stop.signal == 0) {
    simclock_save_vector_state(registers->fp);
    own.stop.site = &simclock_translations->sites[min_t(u32, simclock_variables->site, SIMCLOCK_MAX_SITES - 1)];
    words[HOST_IP] = SIMCLOCK_TRANSLATIONS_AT + own.stop.site->code;
  }
  return own.stop;
}

static void take_registers(unsigned long* words, const struct sigcontext* context) {
  static const u8 places[] = {HOST_R8,  HOST_R9,  HOST_R10, HOST_R11, HOST_R12, HOST_R13,
                              HOST_R14, HOST_R15, HOST_DI,  HOST_SI,  HOST_BP,  HOST_BX,
                              HOST_DX,  HOST_AX,  HOST_CX,  HOST_SP,  HOST_IP,  HOST_EFLAGS};

  for (size_t index = 0; index < ARRAY_SIZE(places); ++index) {
    words[places[index]] = ((const unsigned long*)context)[index];
  }
  words[HOST_CS] = context->cs;
}

static void __noreturn panic_at_fault(long signal, unsigned long address, unsigned long place) {
  panic("signal %ld in the kernel, for address %#lx at %#lx", signal, address, place);
}

static void on_kernels_fault(int signal, struct sigcontext* context) {
  enum { RED_ZONE = 128 };

  if (signal == SIGSEGV &&
      (simclock_restore_kernel_mapping(context->cr2) || simclock_open_directory_at(context->cr2))) {
    return;
  }
  // The kernel finds its current thread by the stack.
  context->di = signal;
  context->si = context->cr2;
  context->dx = context->ip;
  context->sp = round_down(context->sp - RED_ZONE, 16) - sizeof(void*);
  context->ip = (unsigned long)panic_at_fault;
}

// Only a host that has 32-bit calls reports `int $0x80` as a call. This is what the others do, as the guest's must.
static int refuse_32_bit_call(struct sigcontext* context) {
  enum { INSTRUCTION_BYTES = 2, PROTECTION_TRAP = 13, OF_GATE_0X80 = 0x402 };

  context->ip -= INSTRUCTION_BYTES;
  context->flags |= X86_EFLAGS_RF;
  context->trapno = PROTECTION_TRAP;
  context->err = OF_GATE_0X80;
  return SIGSEGV;
}

static void on_signal(int signal, siginfo_t* info, struct ucontext* interrupted) {
  struct sigcontext* context = &interrupted->uc_mcontext;
  const bool was_in_program = own.is_in_program;

  asm volatile("pushq $0; popfq" : : : "memory");  // The host leaves the alignment check on.
  WRITE_ONCE(own.is_in_program, false);
  if (info->si_code <= SI_USER) {
    simclock_host_interfered();
  }
  if (signal == SIGBUS && info->si_code != BUS_ADRALN && info->si_code != SI_KERNEL) {
    simclock_host_failed("supply a VM's memory", 0);
  }
  if (signal == SIGSYS && info->si_code != SYS_USER_DISPATCH) {
    simclock_host_failed("run a VM under its seccomp filter", 0);
  }
  if (!was_in_program) {
    return on_kernels_fault(signal, context);
  }
  if (signal == SIGSYS && info->si_arch != AUDIT_ARCH_X86_64) {
    signal = refuse_32_bit_call(context);
  }
  take_registers(own.registers->gp, context);
  simclock_take_vector_state(own.registers->fp, (void*)context->fpstate);
  own.stop.signal = signal == SIGSYS ? SIMCLOCK_CALL_STOP : signal;
  own.stop.code = info->si_code;
  own.stop.fault = (struct faultinfo){.error_code = context->err, .cr2 = context->cr2, .trap_no = context->trapno};
  simclock_leave_handler();
}

void simclock_catch_faults(void) {
  static const int signals[] = {SIGSEGV, SIGBUS, SIGILL, SIGFPE, SIGTRAP, SIGSYS};
  const stack_t stack = {.ss_sp = own.handlers_stack, .ss_size = sizeof(own.handlers_stack)};

  own.kernels_fs_base = read_cpu("rdfsbase");
  simclock_link->workspace.way_out = (u64)simclock_stop_translation;
  host_must(host_call(sigaltstack, (long)&stack), "catch a VM's faults");
  for (size_t index = 0; index < ARRAY_SIZE(signals); ++index) {
    simclock_set_host_handler(signals[index], on_signal, SA_SIGINFO | SA_ONSTACK | SA_NODEFER);
  }
}

void simclock_catch_calls(void) {
  host_must(host_call(prctl, PR_SET_SYSCALL_USER_DISPATCH, PR_SYS_DISPATCH_ON, 0, 0, (long)&own.is_in_program),
            "catch the system calls of a VM's programs");
}
