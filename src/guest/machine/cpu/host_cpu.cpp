#include "guest/machine/cpu/host_cpu.h"

#include <algorithm>
#include <array>
#include <cstddef>
#include <cstring>
#include <utility>

#include "base/error.h"
#include "cpu/features.h"
#include "guest/machine/layout.h"

simclock::machine::SwitchState simclock_switch;

namespace simclock::machine {
namespace {

using cpu::kAnnouncedComponents;
using cpu::kWideComponents;

constexpr uint64_t kGuestFlags = 0x244dd5;
constexpr uint64_t kConstantFlags = 0x202;

size_t wide_place = 0;  // In this host's xsave area.

CaughtSignal caught_signal;
std::optional<Context::WideState> caught_wide_state;

const Context::WideState& wide_state_in(const uint8_t* image) {
  return *reinterpret_cast<const Context::WideState*>(image + wide_place);
}

}  // namespace

void HostCpu::prepare() {
#pragma GCC diagnostic push
#pragma GCC diagnostic ignored "-Winvalid-offsetof"
  static_assert(offsetof(Context, extended_) == 164 && offsetof(Context, vector_) == 192 &&
                offsetof(SwitchState, in_guest) == 48 && offsetof(SwitchState, wide_image) == 56 &&
                offsetof(SwitchState, guest_fs_base) == 64);
#pragma GCC diagnostic pop
  if (const auto defect = cpu::find_defect()) {
    throw InputError("this host cannot run guests: " + *defect);
  }
  asm("rdfsbase %0" : "=r"(simclock_switch.worker_fs_base));
  simclock_switch.can_ask_state_in_use = (cpu::host_cpuid(cpu::kXsaveLeaf, 1).eax & 4) != 0;
  simclock_switch.has_avx512 = cpu::wide_place_on_host().has_value();
  wide_place = cpu::wide_place_on_host().value_or(0);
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
  caught_wide_state.reset();
  if ((context.vector_.components & kWideComponents) != 0) {
    caught_wide_state = wide_state_in(image);
  }
  caught_signal = {info.si_signo, info.si_code, reinterpret_cast<uint64_t>(info.si_addr),
                   static_cast<uint64_t>(saved[REG_ERR]), static_cast<uint64_t>(saved[REG_TRAPNO])};
  simclock_leave(Exit::kSignal);
}

Exit HostCpu::resume(Context& context) {
  alignas(64) std::array<uint8_t, kPageSize> image{};
  simclock_switch.wide_image = simclock_switch.has_avx512 ? image.data() : nullptr;
  const Exit exit = enter(context);
  simclock_switch.wide_image = nullptr;
  if (exit != Exit::kSignal && exit != Exit::kUnresumable) {
    context.set_wide_state(wide_state_in(image.data()));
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
    return enter_guest(&context, context.registers.rip, &context.vector_, kAnnouncedComponents);
  }
  alignas(64) std::array<uint8_t, kPageSize> image;
  std::memcpy(image.data(), &context.vector_, sizeof context.vector_);
  image[offsetof(VectorState, components)] |= kWideComponents;
  std::ranges::copy(context.wide_state_, &image[wide_place]);
  return enter_guest(&context, context.registers.rip, image.data(), kAnnouncedComponents | kWideComponents);
}

void HostCpu::finish_unusual(Context& context, Exit exit) {
  if (exit == Exit::kUnresumable) {
    return;
  }
  context.settle_vector_state();
  if (exit == Exit::kSignal && caught_wide_state) {
    context.set_wide_state(*caught_wide_state);
  }
}

}  // namespace simclock::machine
