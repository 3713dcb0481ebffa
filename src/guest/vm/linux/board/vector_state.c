// SPDX-License-Identifier: GPL-2.0
// A thread's vector registers have one size and layout on every host: those of Intel's CPUs with AVX-512. The host's
// own area has other offsets on AMD's, and more components with AMX or APX, so the CPU gets a copy in that layout.
#include <asm/processor-flags.h>
#include <asm/sigcontext.h>
#include <linux/ptrace.h>
#include <linux/string.h>
#include <registers.h>

#include "board.h"

enum { X87 = 1, SSE = 2, AVX = 4, X87_SSE_AND_AVX = 0x07, MXCSR_MASK = 0xffff };
enum { FIRST_X87_CONTROL = 0x37f, FIRST_MXCSR = 0x1f80 };

// The components of AVX-512. Those before them lie alike on every CPU, and programs cannot use any others.
static const struct component {
  u32 number, offset, size;
} wide_components[] = {{5, 1088, 64}, {6, 1152, 512}, {7, 1664, 1024}};

#define for_each_wide_component(each) \
  for (const struct component* each = wide_components; each < wide_components + ARRAY_SIZE(wide_components); ++each)

static struct {
  union {
    struct _xstate common;
    u8 bytes[PAGE_SIZE];
  } area __aligned(64);
  u32 components;  // Those of ours that it has.
  u32 offsets[8];  // By the component's number.
} host __simclock_host;

void simclock_find_vector_layout(void) {
  u32 enabled;

  asm("xgetbv" : "=a"(enabled) : "c"(0) : "edx");
  host.components = X87_SSE_AND_AVX;
  for_each_wide_component(each) {
    u32 leaf = 0xd, subleaf = each->number;

    if (enabled & BIT(each->number)) {
      asm("cpuid" : "+a"(leaf), "=b"(host.offsets[each->number]), "+c"(subleaf) : : "edx");
      host.components |= BIT(each->number);
    }
  }
}

// The bytes of a component that the header leaves out mean nothing, in either layout.
static void copy_components(struct _xstate* to, const struct _xstate* from) {
  const u64 components = from->xstate_hdr.xfeatures & X87_SSE_AND_AVX;

  memcpy(to, from, offsetof(struct _fpstate, reserved2));
  if (components & AVX) {
    to->ymmh = from->ymmh;
  }
  to->xstate_hdr.xfeatures = components;
}

bool simclock_is_vector_state_valid(const void* state) { return ((const struct _fpstate*)state)->mxcsr <= MXCSR_MASK; }

void simclock_load_vector_state(const void* state) {
  const struct _xstate* common = state;

  copy_components(&host.area.common, common);
  for_each_wide_component(each) {
    if (common->xstate_hdr.xfeatures & host.components & BIT(each->number)) {
      memcpy(host.area.bytes + host.offsets[each->number], state + each->offset, each->size);
      host.area.common.xstate_hdr.xfeatures |= BIT(each->number);
    }
  }
  asm volatile("xrstor64 %0" : : "m"(host.area), "a"(host.components), "d"(0) : "memory");
}

void simclock_take_vector_state(void* state, const void* host_area) {
  const u64 components = ((const struct _xstate*)host_area)->xstate_hdr.xfeatures;
  struct _xstate* common = state;

  copy_components(common, host_area);
  for_each_wide_component(each) {
    const u8* registers = host_area + host.offsets[each->number];

    // CPUs differ in when they notice that a component is back at zero.
    if ((components & BIT(each->number)) && memchr_inv(registers, 0, each->size)) {
      memcpy(state + each->offset, registers, each->size);
      common->xstate_hdr.xfeatures |= BIT(each->number);
    }
  }
}

void simclock_save_vector_state(void* state) {
  asm volatile("xsaveopt64 %0" : "+m"(host.area) : "a"(host.components), "d"(0) : "memory");
  simclock_take_vector_state(state, &host.area);
}

// The host leaves out components that hold their first values as it likes, and adds its own mask.
void simclock_hide_host_in_vector_state(struct uml_pt_regs* registers) {
  struct _xstate* state = (struct _xstate*)registers->fp;
  struct _fpstate* legacy = &state->fpstate;
  const u64 components = state->xstate_hdr.xfeatures;

  if (!(components & X87)) {
    legacy->cwd = FIRST_X87_CONTROL;
    legacy->swd = legacy->twd = 0;
    memset(legacy->st_space, 0, sizeof(legacy->st_space));
  }
  if (!(components & SSE)) {
    memset(legacy->xmm_space, 0, sizeof(legacy->xmm_space));
  }
  if (!(components & AVX)) {
    state->ymmh = (struct _ymmh_state){};
  }
  memset(state + 1, 0, wide_components[0].offset - sizeof(*state));
  for_each_wide_component(each) {
    if (!(components & BIT(each->number))) {
      memset((void*)state + each->offset, 0, each->size);
    }
  }
  legacy->mxcsr_mask = MXCSR_MASK;
  memset(legacy->reserved2, 0, sizeof(*legacy) - offsetof(struct _fpstate, reserved2));
  state->xstate_hdr = (struct _header){.xfeatures = components | X87_SSE_AND_AVX};
}

// Those of a new program, and the vector registers of a signal's handler.
void get_safe_registers(unsigned long* words, unsigned long* vectors) {
  memset(words, 0, MAX_REG_NR * sizeof(*words));
  words[HOST_CS] = SIMCLOCK_CODE_SEGMENT;
  words[HOST_SS] = SIMCLOCK_STACK_SEGMENT;
  words[HOST_EFLAGS] = X86_EFLAGS_IF | X86_EFLAGS_FIXED;
  words[HOST_ORIG_AX] = -1;
  memset(vectors, 0, MAX_FP_NR * sizeof(*vectors));
  ((struct _fpstate*)vectors)->mxcsr = FIRST_MXCSR;
}
