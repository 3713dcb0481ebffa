#include "guest/machine/other_memory.h"

#include <memory>

#include "guest/machine/address_space.h"
#include "guest/machine/user_memory.h"

namespace simclock::machine {

namespace {

// In the arena, since host processes do not share their stacks.
struct Access {
  AddressSpace& space;
  uint64_t address = 0;
  Bytes bytes;
  bool writes = false;
  Protection protection = Protection::kHeeded;
  size_t done = 0;
};

// Within a page.
Status copy(const Access& access, uint64_t address, MutableByteView piece) {
  const auto plainly = [&] { return access.writes ? copy_to_user(address, piece) : copy_from_user(piece, address); };
  const Region* region = access.space.regions().find(address);
  if (access.protection == Protection::kHeeded || region == nullptr ||
      (access.writes ? region->shared || (region->protection & PROT_WRITE) != 0 : region->protection != PROT_NONE)) {
    return plainly();
  }
  const int usual = region->protection;
  TRY(access.space.protect(page_floor(address), kPageSize, access.writes ? PROT_READ | PROT_WRITE : PROT_READ));
  const Status copied = plainly();
  TRY(access.space.protect(page_floor(address), kPageSize, usual));
  return copied;
}

void carry_out(void* context) {
  Access& access = *static_cast<Access*>(context);
  while (access.done < access.bytes.size()) {
    const uint64_t address = access.address + access.done;
    const size_t size = std::min(access.bytes.size() - access.done, kPageSize - address % kPageSize);
    if (!copy(access, address, MutableByteView(access.bytes).subspan(access.done, size))) {
      break;
    }
    access.done += size;
  }
}

}  // namespace

Bytes read_memory_of(AddressSpace& space, uint64_t address, size_t size, Protection protection) {
  const auto access = std::make_unique<Access>(Access{space, address, Bytes(size), false, protection});
  HostProcesses::visit(space, carry_out, access.get());
  access->bytes.resize(access->done);
  return std::move(access->bytes);
}

size_t write_memory_of(AddressSpace& space, uint64_t address, Bytes bytes, Protection protection) {
  const auto access = std::make_unique<Access>(Access{space, address, std::move(bytes), true, protection});
  HostProcesses::visit(space, carry_out, access.get());
  return access->done;
}

}  // namespace simclock::machine
