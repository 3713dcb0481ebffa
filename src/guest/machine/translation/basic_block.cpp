#include "guest/machine/translation/basic_block.h"

#include <sys/mman.h>

#include <algorithm>

#include "guest/machine/pricing/block_price.h"
#include "guest/machine/translation/translations.h"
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

// An instruction's worth, but nothing from `limit` on.
ByteView code_at(uint64_t address, uint64_t limit) {
  return {host_pointer(address), std::min(limit - address, kLongestInstruction)};
}

ByteView fetchable_code_at(const AddressSpace& space, uint64_t address) {
  const uint64_t limit = page_floor(address) + kPageSize;
  const bool may_go_on = limit - address < kLongestInstruction && !try_fetch(space, limit);
  return code_at(address, may_go_on ? limit + kPageSize : limit);
}

}  // namespace

bool BasicBlock::decode(const AddressSpace& space, uint64_t address, size_t most) {
  instructions.clear();
  uint64_t limit = page_floor(address) + kPageSize;
  std::optional<FetchFault> unfetched = try_fetch(space, address);
  if (!unfetched && limit - address < kLongestInstruction && Decoded::is_cut_short(code_at(address, limit))) {
    unfetched = try_fetch(space, limit);
    limit += kPageSize;
    most = 1;
  }
  if (unfetched) {
    fault = *unfetched;
    return false;
  }
  if (const FormTable* forms = Translations::forms()) {
    forms->prefetch_forms({host_pointer(address), limit - address});
  }
  in_vdso = space.slot().vdso().contains(address);
  const bool may_change_itself = ends_blocks_at_stores(*space.regions().find(address));
  BlockPrice total;
  do {
    const ByteView code = code_at(address, limit);
    instructions.resize(instructions.size() + 1, boost::container::default_init);
    GuestInstruction& next = instructions.back();
    if (!next.decode(code, address)) {
      if (instructions.size() > 1) {
        instructions.pop_back();
        examined_end = address + code.size();
        break;
      }
      next = {.address = address, .size = static_cast<uint8_t>(code.size()), .kind = Kind::kServed, .is_free = true};
    }
    if (in_vdso) {
      // It reads the count from memory, where that is while the guest has r11 and r14.
      next.registers |= 1 << 11 | 1 << 14;
    } else if (!next.is_free) {
      total.add(next.operation);
    }
    examined_end = address = next.end();
    if (may_change_itself && next.operation.stores) {
      break;
    }
  } while (!instructions.back().ends_block() && instructions.size() < most && address < limit);
  if (GuestInstruction& last = instructions.back(); in_vdso && last.kind == Kind::kIndirectJump) {
    last.kind = last.target() + sizeof(uint64_t) == space.slot().vdso().end ? Kind::kVdsoClockRead : Kind::kVdsoCall;
  }
  price = total.total();
  return true;
}

std::optional<Decoded> decode_again(const AddressSpace& space, uint64_t address) {
  return Decoded::from(fetchable_code_at(space, address));
}

bool is_too_long(const AddressSpace& space, uint64_t address) {
  return Decoded::is_too_long(fetchable_code_at(space, address));
}

}  // namespace simclock::machine::translation
