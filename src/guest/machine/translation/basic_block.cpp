#include "guest/machine/translation/basic_block.h"

#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>

#include "guest/machine/machine.h"
#include "guest/machine/memory/host_memory.h"
#include "guest/machine/pricing/block_price.h"
#include "guest/machine/telltales/telltale.h"
#include "guest/machine/user_memory.h"

namespace simclock::machine::translation {
namespace {

using Kind = GuestInstruction::Kind;

std::optional<BasicBlock::FetchFault> try_fetch(const AddressSpace& space, uint64_t address) {
  const Region* region = space.regions().find(address);
  if (region == nullptr || (region->protection & PROT_EXEC) == 0 || region->kind == RegionKind::kStubs) {
    return BasicBlock::FetchFault{address, false};
  }
  if (region->file && !UserBytes{address}.read()) {
    return BasicBlock::FetchFault{address, true};
  }
  return std::nullopt;
}

// Some of a guest's code as it was before we rewrote any of it, which we do only for guests that run it in place.
class OriginalCode {
 public:
  OriginalCode(const AddressSpace& space, Range range) : range_(range), bytes_(range.data()) {
    const Region* region = Machine::current().runs_code_in_place() ? space.regions().find(range.start) : nullptr;
    if (region == nullptr || !region->file || region->shared || region->ever_writable) {
      return;
    }
    const Range part = range.within({0, std::min(region->range.end, range.start + copy_.size())});
    std::copy_n(range.data(), std::min(range.size(), copy_.size()), copy_.data());
    const Result<int> descriptor = region->file->host_descriptor(false);
    if (!descriptor ||
        pread(*descriptor, copy_.data(), part.size(), static_cast<off_t>(region->over(part).offset)) < 0) {
      fail_on_host("read a guest's program");
    }
    bytes_ = copy_.data();
  }

  [[nodiscard]] ByteView instruction_at(uint64_t address) const {
    return {bytes_ + (address - range_.start), std::min(range_.end - address, kLongestInstruction)};
  }

 private:
  Range range_;
  const uint8_t* bytes_;
  std::array<uint8_t, BasicBlock::kLongest * kLongestInstruction> copy_;
};

OriginalCode code_from(const AddressSpace& space, uint64_t address) {
  const uint64_t limit = page_floor(address) + kPageSize;
  const bool may_go_on = limit - address < kLongestInstruction && !try_fetch(space, limit);
  return {space, {address, may_go_on ? limit + kPageSize : limit}};
}

}  // namespace

bool BasicBlock::decode(const AddressSpace& space, uint64_t address, size_t most) {
  instructions.clear();
  uint64_t limit = page_floor(address) + kPageSize;
  std::optional<FetchFault> unfetched = try_fetch(space, address);
  if (!unfetched && limit - address < kLongestInstruction &&
      Decoded::is_cut_short(OriginalCode(space, {address, limit}).instruction_at(address))) {
    unfetched = try_fetch(space, limit);
    limit += kPageSize;
    most = 1;
  }
  if (unfetched) {
    fault = *unfetched;
    return false;
  }
  in_vdso = space.slot().vdso().contains(address);
  const OriginalCode original(space, {address, limit});
  const bool may_change_itself = ends_blocks_at_stores(*space.regions().find(address));
  BlockPrice total;
  do {
    const ByteView code = original.instruction_at(address);
    GuestInstruction& next = instructions.emplace_back();
    if (!next.decode(code, address)) {
      if (instructions.size() > 1) {
        instructions.pop_back();
        examined_end = address + code.size();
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
  const OriginalCode original = code_from(space, address);
  const ByteView code = original.instruction_at(address);
  std::optional<Decoded> decoded = Decoded::from(code);
  // A program may have copied a file's code, with its stand-ins.
  if (decoded && decoded->instruction.mnemonic == ZYDIS_MNEMONIC_HLT && Machine::current().runs_code_in_place()) {
    return decode_telltale(code).value_or(*decoded);
  }
  return decoded;
}

bool is_too_long(const AddressSpace& space, uint64_t address) {
  return Decoded::is_too_long(code_from(space, address).instruction_at(address));
}

}  // namespace simclock::machine::translation
