// SPDX-License-Identifier: GPL-2.0
// A thread's vector registers have one size and layout on every host: those of Intel's CPUs with AVX-512. The host's
// own area has other offsets on AMD's, and more components with AMX or APX, so ptrace() gets a copy in that layout.
#include <asm/sigcontext.h>
#include <asm/unistd.h>
#include <linux/elf.h>
#include <linux/ptrace.h>
#include <linux/sizes.h>
#include <linux/string.h>
#include <linux/uio.h>

#include "board.h"

enum { X87_SSE_AND_AVX = 0x07, MXCSR_MASK = 0xffff };

// The components of AVX-512. Those before them lie alike on every CPU, and programs cannot use any others.
static struct component {
  const u32 number, offset, size;
  u32 host_offset;  // 0 if the host lacks it.
} wide_components[] = {{5, 1088, 64}, {6, 1152, 512}, {7, 1664, 1024}};

#define for_each_wide_component(each) \
  for (struct component* each = wide_components; each < wide_components + ARRAY_SIZE(wide_components); ++each)

// PTRACE_SETREGSET refuses less than the host's whole area, and Linux cuts a longer buffer to that size.
static union {
  struct _xstate common;
  u8 bytes[SZ_64K];
} host_area;

void simclock_find_vector_layout(void) {
  u32 enabled;

  asm("xgetbv" : "=a"(enabled) : "c"(0) : "edx");
  for_each_wide_component(each) {
    u32 leaf = 0xd, subleaf = each->number;

    if (enabled & BIT(each->number)) {
      asm("cpuid" : "+a"(leaf), "=b"(each->host_offset), "+c"(subleaf) : : "edx");
    }
  }
}

static long exchange_host_area(long request, long pid) {
  struct iovec whole = {&host_area, sizeof(host_area)};

  return syscall(__NR_ptrace, request, pid, (long)NT_X86_XSTATE, &whole);
}

long simclock_get_vector_state(int pid, void* state) {
  const long result = exchange_host_area(PTRACE_GETREGSET, pid);
  struct _xstate* common = state;

  *common = host_area.common;
  common->xstate_hdr.xfeatures &= X87_SSE_AND_AVX;
  memset(common + 1, 0, MAX_FP_NR * sizeof(long) - sizeof(*common));
  for_each_wide_component(each) {
    const u8* registers = host_area.bytes + each->host_offset;

    // CPUs differ in when they notice that a component is back at zero.
    if ((host_area.common.xstate_hdr.xfeatures & BIT(each->number)) && memchr_inv(registers, 0, each->size)) {
      memcpy(state + each->offset, registers, each->size);
      common->xstate_hdr.xfeatures |= BIT(each->number);
    }
  }
  return result;
}

// Linux gives each component that the header leaves out its first values, and ignores its bytes.
long simclock_set_vector_state(int pid, const void* state) {
  const struct _xstate* common = state;

  host_area.common = *common;
  host_area.common.xstate_hdr.xfeatures &= X87_SSE_AND_AVX;
  for_each_wide_component(each) {
    if (each->host_offset != 0 && (common->xstate_hdr.xfeatures & BIT(each->number))) {
      memcpy(host_area.bytes + each->host_offset, state + each->offset, each->size);
      host_area.common.xstate_hdr.xfeatures |= BIT(each->number);
    }
  }
  return exchange_host_area(PTRACE_SETREGSET, pid);
}

// The host marks registers that hold their first values as it likes, and adds its own mask and sizes.
void simclock_hide_host_in_vector_state(struct uml_pt_regs* registers) {
  struct _xstate* state = (struct _xstate*)registers->fp;

  state->fpstate.mxcsr_mask = MXCSR_MASK;
  memset(state->fpstate.reserved3, 0, sizeof(state->fpstate.reserved3));
  state->xstate_hdr.xfeatures |= X87_SSE_AND_AVX;
}
