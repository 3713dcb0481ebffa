#include "guest/machine/telltales/vector_areas.h"

#include <algorithm>

#include "guest/machine/layout.h"
#include "guest/machine/telltales/telltale.h"
#include "guest/machine/translation/served.h"
#include "guest/machine/user_memory.h"

namespace simclock::machine {
namespace {

using cpu::kAnnouncedComponents;
using cpu::kWideComponents;
using translation::protection_fault;

constexpr uint64_t kCompactForm = uint64_t{1} << 63;

struct Part {
  uint64_t components;  // It is moved for any of these.
  size_t from, to;
};

constexpr Part kControl{VectorState::kSse | VectorState::kAvx, offsetof(VectorState, mxcsr),
                        offsetof(VectorState, x87_stack)};
constexpr std::array kRegisters{Part{VectorState::kX87, 0, offsetof(VectorState, mxcsr)},
                                Part{VectorState::kX87, offsetof(VectorState, x87_stack), offsetof(VectorState, xmm)},
                                Part{VectorState::kSse, offsetof(VectorState, xmm), offsetof(VectorState, reserved)},
                                Part{VectorState::kAvx, offsetof(VectorState, ymm_high), sizeof(VectorState)}};
// From the start of the first.
constexpr std::array kWideRegisters{Part{0x20, 0, 64}, Part{0x40, 64, 576}, Part{0x80, 576, cpu::kWideBytes}};

MutableByteView bytes_in(auto& state, const Part& part) {
  return mutable_bytes_of(state).subspan(part.from, part.to - part.from);
}

// An instruction's operand. Nothing more is moved after its first fault, and it is then run again from its start.
class Area {
 public:
  Area(uint64_t address, size_t alignment) : address_(address) {
    if (address % alignment != 0) {
      fault_ = protection_fault();
    }
  }

  void load(size_t offset, MutableByteView to) {
    move(offset, to, PageAccess::kLoad, [](uint64_t at, MutableByteView part) { return copy_from_user(part, at); });
  }
  void store(size_t offset, ByteView from) { move(offset, from, PageAccess::kStore, copy_to_user); }
  [[nodiscard]] const std::optional<CaughtSignal>& fault() const { return fault_; }

 private:
  void move(size_t offset, auto bytes, PageAccess access, auto copy) {
    for (uint64_t at = address_ + offset; !fault_ && !bytes.empty();) {
      const size_t size = std::min<size_t>(bytes.size(), kPageSize - at % kPageSize);
      if (find_awaited_byte(at, size, access) || !copy(at, bytes.first(size))) {
        fault_ = translation::page_fault(at, access);
      }
      at += size;
      bytes = bytes.subspan(size);
    }
  }

  uint64_t address_;
  std::optional<CaughtSignal> fault_;
};

bool asks_for_wide_state(const Context& context) {
  return (context.registers.rax & kWideComponents) == kWideComponents;
}

std::optional<CaughtSignal> save(const Context& context, Area area, bool is_compact) {
  const bool adds_wide_state = asks_for_wide_state(context) && !context.wide_state().empty();
  const uint64_t narrow = context.registers.rax & kAnnouncedComponents;
  const uint64_t asked = narrow | (asks_for_wide_state(context) ? kWideComponents : 0);
  const uint64_t saved = narrow | (adds_wide_state ? kWideComponents : 0);
  VectorState state = context.portable_vector_state();
  const auto store = [&](const Part& part) {
    if ((saved & part.components) != 0) {
      area.store(part.from, bytes_in(state, part));
    }
  };
  std::ranges::for_each(kRegisters, store);
  store(kControl);
  if (adds_wide_state) {
    area.store(is_compact ? cpu::kCompactWideAt : cpu::kWideAt, context.wide_state());
  }
  uint64_t earlier = 0;
  if (is_compact) {
    area.store(offsetof(VectorState, header), bytes_of(kCompactForm | saved));
  } else {
    area.load(offsetof(VectorState, components), mutable_bytes_of(earlier));
  }
  area.store(offsetof(VectorState, components), bytes_of((earlier & ~asked) | saved));
  return area.fault();
}

bool is_sound(uint64_t present, const decltype(VectorState::header)& header) {
  const uint64_t room = header[0] == 0 ? present : header[0] ^ kCompactForm;
  return (room & ~uint64_t{kAnnouncedComponents | kWideComponents}) == 0 && (present & ~room) == 0 && header[1] == 0 &&
         (header[0] == 0 || std::ranges::count(header, 0) == std::ssize(header) - 1);
}

std::optional<CaughtSignal> restore(Context& context, Area area) {
  const uint64_t asked = context.registers.rax & kAnnouncedComponents;
  VectorState state = context.portable_vector_state(), given;
  area.load(offsetof(VectorState, components), mutable_bytes_of(given.components));
  area.load(offsetof(VectorState, header), mutable_bytes_of(given.header));
  if (area.fault() || !is_sound(given.components, given.header)) {
    return area.fault().value_or(protection_fault());
  }
  const bool is_compact = given.header[0] != 0;
  // What is asked for and is not there gets its first value.
  const auto take = [&](const Part& part, uint64_t present) {
    if ((asked & present & part.components) != 0) {
      area.load(part.from, bytes_in(given, part));
    }
    if ((asked & part.components) != 0) {
      std::ranges::copy(bytes_in(given, part), bytes_in(state, part).begin());
    }
  };
  for (const Part& part : kRegisters) {
    take(part, given.components);
  }
  is_compact ? take({VectorState::kSse, kControl.from, kControl.to}, given.components) : take(kControl, asked);
  Context::WideState wide{};
  for (const Part& part : kWideRegisters) {
    if (asks_for_wide_state(context) && (given.components & part.components) != 0) {
      area.load((is_compact ? cpu::kCompactWideAt : cpu::kWideAt) + part.from, bytes_in(wide, part));
    }
  }
  if (area.fault() || (state.mxcsr & ~VectorState{}.mxcsr_mask) != 0) {
    return area.fault().value_or(protection_fault());
  }
  context.set_vector_state(state);
  if (asks_for_wide_state(context)) {
    context.set_wide_state(wide);
  }
  return std::nullopt;
}

}  // namespace

std::optional<CaughtSignal> move_vector_state(Context& context, const Decoded& instruction) {
  constexpr size_t kLegacyAlignment = 16;
  const uint64_t address = MemoryPlace(instruction.instruction, instruction.operands[0]).address(context.registers);
  const Telltale kind = telltale_of(instruction.instruction);
  if (kind == Telltale::kFxsave) {
    Area area(address, kLegacyAlignment);
    area.store(0, bytes_of(context.portable_vector_state()).first(offsetof(VectorState, reserved)));
    return area.fault();
  }
  const Area area(address, alignof(VectorState));
  return kind == Telltale::kXrstor ? restore(context, area) : save(context, area, kind == Telltale::kCompactXsave);
}

}  // namespace simclock::machine
