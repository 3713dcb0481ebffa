// SPDX-License-Identifier: GPL-2.0
// The kernel's footing on its host. The memory file is the whole VM. Host processes, their mappings and the
// translations are only caches of it, which no guest can see, and which a kernel that resumes does without.
#pragma once

#include <asm/unistd.h>
#include <linux/mm_types.h>
#include <simclock_host.h>

// Each host process has its own copy of such a variable.
#define __simclock_private __section(".simclock.private")
// All share it, but it is no part of a checkpoint. It starts as zeros.
#define __simclock_host __section(".bss.simclock.host")

// It gives a negated errno for a failure.
static inline long host_call_with(long number, const long arguments[6]) {
  register long fourth asm("r10") = arguments[3], fifth asm("r8") = arguments[4], sixth asm("r9") = arguments[5];

  asm volatile("syscall"
               : "+a"(number)
               : "D"(arguments[0]), "S"(arguments[1]), "d"(arguments[2]), "r"(fourth), "r"(fifth), "r"(sixth)
               : "rcx", "r11", "memory");
  return number;
}
#define host_call(name, ...) host_call_with(__NR_##name, (const long[6]){__VA_ARGS__})

// `doing` follows "this host cannot".
static inline long host_must(long result, const char* doing) {
  if (result < 0) {
    simclock_host_failed(doing, -result);
  }
  return result;
}

// Ends all of the VM's processes with no last words.
void __noreturn simclock_host_interfered(void);

// start.c
extern void* simclock_resumption[5];  // For __builtin_longjmp: where the kernel last asked to move its clock.
void simclock_set_host_handler(int signal, void* handler, unsigned long flags);
void simclock_unmap_host_stack(void);
// Whether the host may have something there, which no program is to reach.
bool simclock_is_near_the_hosts(unsigned long address);

// host_processes.c
// The kernel goes on in the host process that has the memory's mappings, or in one that has none.
void simclock_enter_space(const struct mm_struct* memory);
void simclock_give_up_space(const struct mm_struct* memory);
// For this process. The first takes all eight debug registers.
void simclock_set_host_debug_registers(const unsigned long* registers);
unsigned long simclock_host_debug_status(void);

// mappings.c
struct faultinfo;
void simclock_drop_program_mappings(void);
// Call it in each process that the kernel comes to.
void simclock_catch_up_kernel_mappings(void);
// These two say whether the fault was only for a page that the host lacked, and now has.
bool simclock_restore_mapping(struct faultinfo* fault);
bool simclock_restore_kernel_mapping(unsigned long address);

// switch.c
#define SIMCLOCK_CALL_STOP (SIGTRAP | 0x80)
struct simclock_stop {
  int signal, code;                  // No signal if a translation has stopped by itself.
  const struct simclock_site* site;  // Where it did that.
  struct faultinfo fault;            // Of a SIGSEGV.
};
void simclock_catch_faults(void);
void simclock_catch_calls(void);
// Gives the CPU these registers, and takes them back when it stops.
struct simclock_stop simclock_run(struct uml_pt_regs* registers);

// vector_state.c
void simclock_find_vector_layout(void);
bool simclock_is_vector_state_valid(const void* state);
void simclock_load_vector_state(const void* state);
void simclock_save_vector_state(void* state);
// From a signal's frame on the host.
void simclock_take_vector_state(void* state, const void* host_area);
