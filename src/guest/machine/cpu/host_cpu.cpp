#include "guest/machine/cpu/host_cpu.h"

#include <asm/hwcap2.h>

#include <sys/auxv.h>

#include <algorithm>
#include <array>
#include <cstddef>
#include <cstring>
#include <utility>

#include "base/error.h"
#include "guest/machine/cpu_model.h"
#include "guest/machine/layout.h"

simclock::machine::SwitchState simclock_switch;

namespace simclock::machine {
namespace {

constexpr uint32_t kModelComponents = 0x07;
constexpr uint32_t kWideComponents = 0xe0;
constexpr uint64_t kGuestFlags = 0x244dd5;
constexpr uint64_t kConstantFlags = 0x202;

// Where this host's xsave puts the three AVX-512 components. All empty if it has none.
std::array<Range, 3> wide_parts;
using WideState = std::array<uint8_t, Context::kWideStateBytes>;

constexpr WideState kInitialWideState{};

CaughtSignal caught_signal;
WideState caught_wide_state;
bool caught_has_wide_state = false;

void find_wide_parts() {
  uint32_t enabled = 0;
  asm("xgetbv" : "=a"(enabled) : "c"(0) : "rdx");
  if ((enabled & kWideComponents) != kWideComponents) {
    return;
  }
  simclock_switch.has_avx512 = true;
  for (uint32_t part = 0; part < wide_parts.size(); ++part) {
    const CpuidAnswer answer = host_cpuid(0xd, 5 + part);
    wide_parts[part] = {answer.ebx, answer.ebx + answer.eax};
  }
}

// Returns whether it holds anything.
bool catch_wide_state(const uint8_t* image) {
  uint8_t* to = caught_wide_state.data();
  for (const Range part : wide_parts) {
    to = std::copy_n(image + part.start, part.size(), to);
  }
  return caught_wide_state != kInitialWideState;
}

}  // namespace

void HostCpu::prepare() {
#pragma GCC diagnostic push
#pragma GCC diagnostic ignored "-Winvalid-offsetof"
  static_assert(offsetof(Context, extended_) == 164 && offsetof(Context, vector_) == 192 &&
                offsetof(SwitchState, in_guest) == 48 && offsetof(SwitchState, wide_image) == 56);
#pragma GCC diagnostic pop
  if (!host_covers_cpu_model()) {
    throw InputError("this host's CPU is too old: guests need x86-64-v3 (AVX2, BMI2, FMA) with AES and PCLMULQDQ");
  }
  if ((getauxval(AT_HWCAP2) & HWCAP2_FSGSBASE) == 0) {
    throw InputError("this host does not allow the FSGSBASE instructions, which need Linux 5.9 or later");
  }
  asm("rdfsbase %0" : "=r"(simclock_switch.worker_fs_base));
  simclock_switch.can_ask_state_in_use = (host_cpuid(0xd, 1).eax & 4) != 0;
  find_wide_parts();
}

const CaughtSignal& HostCpu::caught() { return caught_signal; }

uint64_t HostCpu::as_guest_flags(uint64_t flags) { return (flags & kGuestFlags) | kConstantFlags; }

void HostCpu::leave_by_signal(const siginfo_t& info, const ucontext_t& frame) {
  Context& context = *simclock_switch.context;
  const greg_t* saved = frame.uc_mcontext.gregs;
  std::memcpy(&context.registers, saved, offsetof(Registers, fs_base));
  context.registers.rflags = as_guest_flags(context.registers.rflags);

  const auto* image = reinterpret_cast<const uint8_t*>(frame.uc_mcontext.fpregs);
  std::memcpy(static_cast<void*>(&context.vector_), image, sizeof context.vector_);
  caught_has_wide_state = (context.vector_.components & kWideComponents) != 0 && catch_wide_state(image);
  caught_signal = {info.si_signo, info.si_code, reinterpret_cast<uint64_t>(info.si_addr),
                   static_cast<uint64_t>(saved[REG_ERR]), static_cast<uint64_t>(saved[REG_TRAPNO])};
  simclock_leave(Exit::kSignal);
}

Exit HostCpu::resume(Context& context) {
  alignas(64) std::array<uint8_t, kPageSize> image{};
  simclock_switch.wide_image = simclock_switch.has_avx512 ? image.data() : nullptr;
  const Exit exit = enter(context);
  simclock_switch.wide_image = nullptr;
  if (exit != Exit::kSignal && exit != Exit::kUnresumable && catch_wide_state(image.data())) {
    context.wide_state_.assign(caught_wide_state.begin(), caught_wide_state.end());
    context.has_wide_state_ = true;
  }
  return exit;
}

Exit HostCpu::resume_unusual(Context& context) {
  if (context.registers.gs_base != simclock_switch.gs_base) {
    simclock_switch.gs_base = context.registers.gs_base;
    asm volatile("wrgsbase %0" : : "r"(simclock_switch.gs_base));
  }
  if (!context.extended_) {
    context.vector_.components = VectorState::kSse;
  }
  if (!std::exchange(context.has_wide_state_, false) || !simclock_switch.has_avx512) {
    return enter_guest(&context, context.registers.rip, &context.vector_, kModelComponents);
  }
  alignas(64) std::array<uint8_t, kPageSize> image;
  std::memcpy(image.data(), &context.vector_, sizeof context.vector_);
  image[offsetof(VectorState, components)] |= kWideComponents;
  const uint8_t* from = context.wide_state_.data();
  for (const Range part : wide_parts) {
    std::memcpy(&image[part.start], from, part.size());
    from += part.size();
  }
  return enter_guest(&context, context.registers.rip, image.data(), kModelComponents | kWideComponents);
}

void HostCpu::finish_unusual(Context& context, Exit exit) {
  if (exit == Exit::kUnresumable) {
    return;
  }
  context.settle_vector_state();
  if (exit == Exit::kSignal && caught_has_wide_state) {
    context.wide_state_.assign(caught_wide_state.begin(), caught_wide_state.end());
    context.has_wide_state_ = true;
  }
}

}  // namespace simclock::machine
