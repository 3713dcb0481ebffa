#include "guest/machine/translation/operands.h"

#include <bit>
#include <cstring>
#include <utility>

namespace simclock::machine::translation {

uint8_t register_unused_by(const GuestInstruction& instruction) {
  return std::bit_width(0b1110'1111U & ~instruction.registers) - 1;
}

// No encoder is needed, so it stays the very same instruction.
boost::container::static_vector<uint8_t, kLongestInstruction> based_on(const GuestInstruction& instruction,
                                                                       uint8_t base, int32_t displacement) {
  constexpr uint8_t kRegisterField = 0x38, kLongDisplacement = 0x80;
  constexpr uint8_t kRexWithBaseBit = 0x41, kLongVex = 0xc4, kTopBit = 0x80, kFirstMapWithNoIndex = 0x41,
                    kInvertedBaseBit = 0x20;
  boost::container::static_vector<uint8_t, kLongestInstruction> code(instruction.bytes().begin(),
                                                                     instruction.bytes().end());
  code[instruction.modrm_at] = (code[instruction.modrm_at] & kRegisterField) | kLongDisplacement | base % 8;
  std::memcpy(&code[instruction.modrm_at + 1], &displacement, sizeof displacement);
  const auto prefix = code.begin() + instruction.prefix_at;
  using enum GuestInstruction::Prefix;
  if (instruction.prefix == kRex) {
    prefix[0] = (prefix[0] & ~1) | base / 8;
  } else if (instruction.prefix == kLong) {
    prefix[1] = (prefix[1] & ~kInvertedBaseBit) | (base < 8 ? kInvertedBaseBit : 0);
  } else if (base >= 8 && instruction.prefix == kNone) {
    code.insert(prefix, kRexWithBaseBit);
  } else if (base >= 8) {
    const uint8_t fields = std::exchange(prefix[1], prefix[1] & ~kTopBit);
    prefix[0] = kLongVex;
    code.insert(prefix + 1, (fields & kTopBit) | kFirstMapWithNoIndex);
  }
  return code;
}

asmjit::x86::Mem place_of(const GuestInstruction::Pointer& pointer, int32_t displacement) {
  namespace x86 = asmjit::x86;
  const auto named = [&](uint8_t number) { return pointer.narrow ? x86::gpd(number).as<x86::Gp>() : x86::gpq(number); };
  x86::Mem place = x86::ptr_abs(static_cast<int64_t>(displacement));
  if (pointer.base != kNoRegister) {
    place = x86::ptr(named(pointer.base), displacement);
  }
  if (pointer.index != kNoRegister) {
    place.setIndex(named(pointer.index), std::countr_zero(pointer.scale));
  }
  if (pointer.segment != 0) {
    place.setSegment(pointer.segment == 'f' ? x86::fs : x86::gs);
  }
  return place;
}

}  // namespace simclock::machine::translation
