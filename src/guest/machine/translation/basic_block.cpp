#include "guest/machine/translation/basic_block.h"

#include <sys/mman.h>

#include <algorithm>

#include "guest/machine/pricing/block_price.h"
#include "guest/machine/user_memory.h"

namespace simclock::machine::translation {
namespace {

using Kind = GuestInstruction::Kind;

std::optional<BasicBlock::FetchFault> try_fetch(const AddressSpace& space, uint64_t address) {
  const Region* region = space.regions().find(address);
  if (region == nullptr || (region->protection & PROT_EXEC) == 0) {
    return BasicBlock::FetchFault{address, false};
  }
  if (region->file && !UserBytes{address}.read()) {
    return BasicBlock::FetchFault{address, true};
  }
  return std::nullopt;
}

ByteView code_between(uint64_t address, uint64_t limit) {
  return {reinterpret_cast<const uint8_t*>(address), std::min(limit - address, kLongestInstruction)};
}

bool runs_past(ByteView code) {
  ZydisDecoder decoder;
  ZydisDecoderInit(&decoder, ZYDIS_MACHINE_MODE_LONG_64, ZYDIS_STACK_WIDTH_64);
  ZydisDecodedInstruction instruction;
  return ZydisDecoderDecodeInstruction(&decoder, nullptr, code.data(), code.size(), &instruction) ==
         ZYDIS_STATUS_NO_MORE_DATA;
}

}  // namespace

bool BasicBlock::decode(const AddressSpace& space, uint64_t address, size_t most) {
  instructions.clear();
  uint64_t limit = page_floor(address) + kPageSize;
  std::optional<FetchFault> unfetched = try_fetch(space, address);
  if (!unfetched && limit - address < kLongestInstruction && runs_past(code_between(address, limit))) {
    unfetched = try_fetch(space, limit);
    limit += kPageSize;
    most = 1;
  }
  if (unfetched) {
    fault = *unfetched;
    return false;
  }
  in_vdso = space.slot().vdso().contains(address);
  BlockPrice total;
  do {
    const ByteView code = code_between(address, limit);
    GuestInstruction& next = instructions.emplace_back();
    if (!next.decode(code)) {
      if (instructions.size() > 1) {
        instructions.pop_back();
        break;
      }
      next = {.address = address, .size = static_cast<uint8_t>(code.size()), .kind = Kind::kServed, .is_free = true};
    }
    if (in_vdso) {
      // It reads the count from memory, where that is while the guest has r11.
      next.registers |= 1 << 11;
    } else if (!next.is_free) {
      total.add(next.operation);
    }
    address = next.end();
  } while (!instructions.back().ends_block() && instructions.size() < most && address < limit);
  if (GuestInstruction& last = instructions.back(); in_vdso && last.kind == Kind::kIndirectJump) {
    last.kind = last.target() + sizeof(uint64_t) == space.slot().vdso().end ? Kind::kVdsoClockRead : Kind::kVdsoCall;
  }
  price = total.total();
  return true;
}

bool BasicBlock::ignores_flags() const {
  uint16_t unset = kStatusFlags;
  for (const GuestInstruction& instruction : instructions) {
    if ((instruction.flags_read & unset) != 0) {
      return false;
    }
    if ((unset &= ~instruction.flags_set) == 0) {
      return true;
    }
  }
  return false;
}

std::optional<Decoded> decode_again(const AddressSpace& space, uint64_t address) {
  const uint64_t limit = page_floor(address) + kPageSize;
  const bool may_go_on = limit - address < kLongestInstruction && !try_fetch(space, limit);
  return Decoded::from(code_between(address, may_go_on ? limit + kPageSize : limit));
}

}  // namespace simclock::machine::translation
