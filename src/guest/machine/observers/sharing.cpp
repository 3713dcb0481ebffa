#include "guest/machine/observers/sharing.h"

#include <algorithm>

#include "guest/machine/translation/basic_block.h"
#include "guest/machine/translation/memory_use.h"

namespace simclock::machine {

bool is_about_to_share(const AddressSpace& space, const Context& context) {
  constexpr uint64_t kNear = 4 * kPageSize;
  const std::optional<Decoded> next = translation::decode_again(space, context.registers.rip);
  const auto is_far = [&](uint64_t address) {
    return address - context.registers.rsp + kNear > 2 * kNear &&
           address - context.registers.fs_base + kNear > 2 * kNear;
  };
  return next && std::ranges::any_of(translation::MemoryUse::all_of(*next), [&](const translation::MemoryUse& use) {
           return use.access == PageAccess::kStore && std::ranges::any_of(use.addresses(*next, context), is_far);
         });
}

}  // namespace simclock::machine
